//! Layer seeds, the coin's keys and the certified public keys of each epoch.
//!
//! The ceremony and each reseed work the same way:
//!
//! 1. Every member deals one random contribution for each layer that it holds, to that layer's
//!    holders only, with hash commitments to all of them.
//! 2. Members store their parts and confirm the commitments. With 2f+1 confirmations, every
//!    contribution is held by an honest holder. The dealer puts that certificate in its reports.
//! 3. A decided value with f+1 dealings fixes the seeds: each is the hash of its layer's
//!    contributions. Holders fetch what they lack from co-holders.
//! 4. Holders announce their public keys, and a member signs the full list once f+1 holders agree
//!    on each key that it cannot derive.
//!
//! Every signature here is on a fact or on a function of the decisions, so a member with a stale
//! disk cannot contradict itself and need not abstain.

mod certificates;
mod dealer;
mod secrets;
mod sharing;
mod voting;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use qmix_crypto::{
    CoinPublicKey, CoinSecret, CoinSigner, CoinVerifier, LayerPublicKey, LayerSecret,
};

pub use secrets::{EpochSeed, SecretsFile};

pub use crate::ledger::dealing::{Dealing, DealingStatement, LayerIndex};
pub use crate::ledger::keys::{KeyLedger, KeysReport};
pub use crate::message::keys::{
    CoinKeysStatement, KeyVote, KeysCertificate, Message, SharedSecrets,
};

use crate::api::{EpochKeys, MemberStatus};
use crate::certificate::EpochKeysStatement;
use crate::context::Context;
use crate::driver::{DiskState, RecordError, Table};
use crate::ids::{Epoch, MemberIndex, MemberSet, Peer, Time};
use crate::ledger::dealing::iter_held_layers;
use crate::ledger::keys::{Seeding, find_seeding, prune_seedings};
use crate::packet_format::{DirectorySummary, PacketFormat};
use crate::peer_blocklist::PeerBlocklist;
use crate::rate_limit::RateLimit;
use certificates::CertificateStore;
use dealer::Dealer;
use voting::KeyVoting;

/// Time between repetitions of an unanswered dealing, vote or request.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// Minimum time between two answers to one member's requests for secrets.
const MIN_SHARING_INTERVAL: Duration = Duration::from_millis(250);

/// The keys of one epoch, indexed by layer; `None` for a layer that the member does not hold.
pub type LayerSecrets = Arc<Vec<Option<LayerSecret>>>;

/// The key material of one member.
#[derive(Debug)]
pub struct Keys {
    ledger: KeyLedger,
    /// The first epoch that has an unretired batch.
    first_epoch: Epoch,
    /// The seedings of `first_epoch` and of all later epochs.
    seedings: Vec<Seeding>,
    /// The summary of each epoch from `first_epoch` on whose keys are fixed.
    directories: BTreeMap<Epoch, DirectorySummary>,
    secrets: SecretsFile,
    /// The next poll erases the epochs before this one.
    scheduled_erasure: Option<Epoch>,
    erased_before: Epoch,
    layer_secrets: BTreeMap<Epoch, LayerSecrets>,
    coin_signer: Option<Arc<CoinSigner>>,
    coin_verifier: Option<Arc<CoinVerifier>>,
    dealer: Dealer,
    coin_voting: KeyVoting<CoinPublicKey, CoinKeysStatement>,
    epoch_votings: BTreeMap<Epoch, KeyVoting<LayerPublicKey, EpochKeysStatement>>,
    certificates: CertificateStore,
    missing_dealers: MemberSet,
    is_missing_secrets: bool,
    sharing_limits: BTreeMap<MemberIndex, RateLimit>,
    peer_blocklist: PeerBlocklist,
    retry_deadline: Option<Time>,
    /// Whether the state changed since the last poll.
    is_dirty: bool,
}

impl Keys {
    /// `ledger` is the checkpoint's. Pass the later decisions before the first poll.
    pub fn new(
        context: &mut Context,
        disk: &DiskState,
        ledger: &KeyLedger,
    ) -> Result<Self, RecordError> {
        let secrets = SecretsFile::decode(&disk.secrets.0)
            .map_err(|source| RecordError { table: Table::Keys, source })?;
        let mut keys = Self {
            ledger: KeyLedger::default(),
            first_epoch: Epoch(0),
            seedings: Vec::new(),
            directories: BTreeMap::new(),
            secrets,
            scheduled_erasure: None,
            erased_before: Epoch(0),
            layer_secrets: BTreeMap::new(),
            coin_signer: None,
            coin_verifier: None,
            dealer: Dealer::new(0),
            coin_voting: KeyVoting::default(),
            epoch_votings: BTreeMap::new(),
            certificates: CertificateStore::load(context, disk)?,
            missing_dealers: MemberSet::EMPTY,
            is_missing_secrets: false,
            sharing_limits: BTreeMap::new(),
            peer_blocklist: PeerBlocklist::default(),
            retry_deadline: None,
            is_dirty: true,
        };
        keys.install_checkpoint(context, ledger);
        Ok(keys)
    }

    pub fn handle_message(&mut self, context: &mut Context, from: Peer, message: Message) {
        if self.peer_blocklist.is_blocked(context.now, from) {
            return;
        }
        self.is_dirty = true;
        let member = from.member;
        let mut is_authentic = true;
        match message {
            Message::Certificate(certificate) => {
                is_authentic = self.certificates.insert(context, *certificate, self.first_epoch);
            }
            _ if from.group != context.own_group() => {}
            // A confirmation promises storage until the seeding is decided, and a member that loses its
            // disk counts as faulty for that long only while the seeding is due.
            Message::Dealing(_) if !self.ledger.is_seeding_due(&context.config.parameters) => {}
            Message::Dealing(dealing) => {
                self.dealer.handle_dealing(context, &mut self.secrets, member, &dealing)
            }
            Message::Confirmation { statement, signature } => {
                self.dealer.handle_confirmation(context, member, statement, signature);
            }
            Message::CoinVote(vote) => {
                if self.certificates.get_coin().is_none() {
                    self.coin_voting.insert_vote(context.committee(), member, *vote);
                }
            }
            Message::EpochVote(epoch, vote) => {
                // The sender may be one epoch ahead.
                if (self.first_epoch..=self.ledger.get_first_unfixed_epoch()).contains(&epoch)
                    && self.certificates.get_epoch(from.group, epoch).is_none()
                {
                    let voting = self.epoch_votings.entry(epoch).or_default();
                    voting.insert_vote(context.committee(), member, *vote);
                }
            }
            Message::SecretsRequest => {
                let limit = self.sharing_limits.entry(member).or_default();
                if limit.try_consume(context.now, MIN_SHARING_INTERVAL, Duration::ZERO) {
                    let shared = self.collect_shared_secrets(context, member);
                    context.send_to_member(member, Message::Secrets(Box::new(shared)));
                }
            }
            Message::Secrets(shared) => {
                is_authentic =
                    !self.is_missing_secrets || self.insert_shared_secrets(context, *shared);
            }
        }
        if !is_authentic {
            self.peer_blocklist.record_forgery(context.now, from);
        }
    }

    pub fn handle_connected(&mut self, context: &mut Context, peer: Peer) {
        self.certificates.send_all(context, peer);
        if peer.group == context.own_group() {
            self.dealer.handle_connected(peer.member);
            self.is_dirty = true;
        }
    }

    /// `ledger` is the state after the decision.
    pub fn handle_decision(&mut self, _context: &mut Context, ledger: &KeyLedger) {
        if *ledger == self.ledger {
            return;
        }
        let known_count = self.ledger.get_generation_count();
        let new_seedings =
            ledger.seedings.iter().filter(|seeding| seeding.generation >= known_count);
        self.seedings.extend(new_seedings.cloned());
        let epochs = [ledger.epoch, ledger.epoch.next()];
        self.directories.extend(epochs.into_iter().zip(ledger.directories));
        if self.dealer.generation != ledger.get_generation_count() {
            self.dealer = Dealer::new(ledger.get_generation_count());
        }
        self.ledger = ledger.clone();
        self.is_dirty = true;
    }

    /// Skips to the ledger after a retired batch.
    pub fn install_checkpoint(&mut self, context: &mut Context, ledger: &KeyLedger) {
        self.handle_decision(context, ledger);
        if let Some(closed_epoch) = ledger.epoch.previous() {
            self.erase_through(context, closed_epoch);
        }
    }

    /// Forgets the keys of all epochs up to `epoch`, whose last batch is retired. The following
    /// polls remove them from the secrets file.
    pub fn erase_through(&mut self, _context: &mut Context, epoch: Epoch) {
        if epoch < self.first_epoch {
            return;
        }
        let first_epoch = epoch.next();
        self.first_epoch = first_epoch;
        prune_seedings(&mut self.seedings, first_epoch);
        self.directories.retain(|&epoch, _| epoch >= first_epoch);
        self.layer_secrets.retain(|&epoch, _| epoch >= first_epoch);
        self.epoch_votings.retain(|&epoch, _| epoch >= first_epoch);
        self.is_dirty = true;
    }

    pub fn poll(&mut self, context: &mut Context) {
        let is_retry = self.retry_deadline.is_some_and(|deadline| context.is_due(deadline));
        if !std::mem::take(&mut self.is_dirty) && !is_retry {
            return;
        }
        if self.ledger.is_seeding_due(&context.config.parameters) {
            self.dealer.start_dealing(context, &mut self.secrets);
        }
        for seeding in &self.seedings {
            self.secrets.apply_seeding(context, seeding, self.first_epoch);
        }
        self.erase_secrets(context);
        self.secrets.flush(context);
        self.dealer.send_messages(context, &self.secrets, is_retry);

        let was_missing_secrets = self.is_missing_secrets;
        self.is_missing_secrets = self.check_missing_secrets(context);
        if self.is_missing_secrets && (is_retry || !was_missing_secrets) {
            context.broadcast(Message::SecretsRequest);
        }
        self.poll_coin(context, is_retry);
        self.poll_epochs(context, is_retry);
        self.schedule_erasure(context);

        let is_missing = |&member: &MemberIndex| {
            self.seedings.is_empty() && self.secrets.iter_statements(0, member).next().is_none()
        };
        self.missing_dealers = context.other_members().iter().filter(is_missing).collect();
        let is_waiting = self.is_missing_secrets
            || self.dealer.is_awaiting_confirmations()
            || !self.epoch_votings.is_empty();
        let running_deadline = self.retry_deadline.filter(|_| !is_retry);
        self.retry_deadline =
            is_waiting.then(|| running_deadline.unwrap_or(context.now + RETRY_INTERVAL));
        if let Some(deadline) = self.retry_deadline {
            context.is_due(deadline);
        }
    }

    /// Returns `None` only during the ceremony, until this member's dealing is certified.
    pub fn build_report(&self, context: &Context) -> Option<KeysReport> {
        let dealing = self.dealer.certificate.clone().map(Box::new);
        let directory = DirectorySummary::new(&context.config.directory);
        (dealing.is_some() || !self.seedings.is_empty())
            .then_some(KeysReport { directory, dealing })
    }

    /// Returns `None` until the member has the key of every layer that it holds in `epoch`.
    pub fn get_layer_secrets(&self, epoch: Epoch) -> Option<LayerSecrets> {
        self.layer_secrets.get(&epoch).cloned()
    }

    /// Returns `None` until the member has the exit group's key certificate for `epoch`.
    pub fn get_packet_format(&self, context: &Context, epoch: Epoch) -> Option<PacketFormat> {
        let certificate =
            self.certificates.get_epoch(context.config.committees.last()?.group, epoch)?;
        Some(certificate.statement.directory.get_packet_format())
    }

    /// The signer is `None` while the member recovers its coin seeds.
    pub fn get_coin(&self) -> Option<(Option<Arc<CoinSigner>>, Arc<CoinVerifier>)> {
        Some((self.coin_signer.clone(), self.coin_verifier.clone()?))
    }

    /// Returns the certified keys of the whole cascade. Empty outside the entry group.
    pub fn epoch_keys(&self) -> &BTreeMap<Epoch, Arc<EpochKeys>> {
        &self.certificates.cascade_keys
    }

    /// Returns whether the member lacks a seed of a decided seeding.
    pub fn is_missing_secrets(&self) -> bool {
        self.is_missing_secrets
    }

    pub fn update_status(&self, status: &mut MemberStatus) {
        status.missing_dealers = self.missing_dealers;
        status.seed_generation = self.ledger.get_generation_count();
        status.epoch_keys = self.epoch_keys().clone();
    }

    /// An epoch is erased only once co-holders can verify what remains: a seed against the next
    /// epoch's certificate, or the contributions of a seeding that starts there.
    fn schedule_erasure(&mut self, context: &mut Context) {
        let epoch = self.first_epoch;
        if epoch > self.erased_before
            && (self.certificates.get_epoch(context.own_group(), epoch).is_some()
                || self.seedings.iter().any(|seeding| seeding.first_epoch == epoch))
        {
            // A poll's secrets become durable before its records. Waiting for the next poll keeps
            // a crash from separating the erasure from the checkpoint and certificate behind it.
            self.scheduled_erasure = Some(epoch);
            self.is_dirty = true;
            context.is_due(context.now + Duration::from_millis(1));
        }
    }

    fn erase_secrets(&mut self, context: &mut Context) {
        if let Some(epoch) = self.scheduled_erasure.take() {
            self.erased_before = epoch;
            self.certificates.prune_before(context, epoch);
        }
        // This repeats because a co-holder may have shared older secrets since.
        if let Some(seeding) = find_seeding(&self.seedings, self.erased_before) {
            self.secrets.erase_before(seeding, self.erased_before);
        }
    }

    fn poll_coin(&mut self, context: &mut Context, is_retry: bool) {
        let (committee, own_index) = (context.committee().clone(), context.own_index());
        let derive_secrets = || {
            let derive = |layer: LayerIndex| {
                let seed = self.secrets.coin_seeds().get(&layer)?;
                Some((usize::from(layer), CoinSecret::from_seed(seed.expose_bytes())))
            };
            iter_held_layers(&committee, own_index).map(derive).collect::<Option<Vec<_>>>()
        };
        if self.certificates.get_coin().is_none() {
            let derive_keys = || {
                let mut keys = vec![None; committee.layout.layer_count()];
                for (layer, secret) in derive_secrets()? {
                    keys[layer] = Some(secret.get_public());
                }
                Some(keys)
            };
            let build_statement = |keys| Some(CoinKeysStatement(keys));
            if let Some(vote) =
                self.coin_voting.poll_vote(context, is_retry, derive_keys, build_statement)
            {
                context.broadcast(Message::CoinVote(Box::new(vote)));
            }
            if let Some(certificate) = self.coin_voting.certificate.take() {
                self.certificates.insert(
                    context,
                    KeysCertificate::Coin(certificate),
                    self.first_epoch,
                );
            }
        }
        if self.coin_verifier.is_none()
            && let Some(keys) = self.certificates.get_coin()
        {
            self.coin_verifier = CoinVerifier::new(committee.layout, &keys.0).ok().map(Arc::new);
        }
        if self.coin_signer.is_none()
            && let Some(secrets) = derive_secrets()
        {
            self.coin_signer =
                Some(Arc::new(CoinSigner::new(committee.layout, own_index.index(), &secrets)));
        }
    }

    fn poll_epochs(&mut self, context: &mut Context, is_retry: bool) {
        let group = context.own_group();
        for (&epoch, &directory) in &self.directories {
            if !self.layer_secrets.contains_key(&epoch)
                && let Some(secrets) = self.derive_layer_secrets(context, epoch)
            {
                self.layer_secrets.insert(epoch, Arc::new(secrets));
            }
            if self.certificates.get_epoch(group, epoch).is_some() {
                continue;
            }
            let derive_keys = || {
                let secrets = self.layer_secrets.get(&epoch)?.iter();
                Some(secrets.map(|secret| secret.as_ref().map(LayerSecret::get_public)).collect())
            };
            // Erasing epoch 0 erases the contributions, after which only the coin's certificate
            // can verify a recovered coin seed. So that certificate comes first.
            let build_statement = |layer_keys| {
                let statement = EpochKeysStatement { epoch, directory, layer_keys };
                self.certificates.get_coin().map(|_| statement)
            };
            let voting = self.epoch_votings.entry(epoch).or_default();
            if let Some(vote) = voting.poll_vote(context, is_retry, derive_keys, build_statement) {
                context.broadcast(Message::EpochVote(epoch, Box::new(vote)));
            }
            if let Some(certificate) = voting.certificate.take() {
                self.certificates.insert(
                    context,
                    KeysCertificate::Epoch(group, certificate),
                    epoch,
                );
            }
        }
        self.epoch_votings.retain(|&epoch, _| self.certificates.get_epoch(group, epoch).is_none());
    }

    fn derive_layer_secrets(
        &self,
        context: &Context,
        epoch: Epoch,
    ) -> Option<Vec<Option<LayerSecret>>> {
        let (committee, own_index) = (context.committee(), context.own_index());
        let generation = find_seeding(&self.seedings, epoch)?.generation;
        if !iter_held_layers(committee, own_index)
            .all(|layer| self.secrets.has_seed(generation, layer, epoch))
        {
            return None;
        }
        let derive = |layer| {
            self.secrets.get_seed(generation, layer)?.derive_secret(committee, layer, epoch)
        };
        Some((0..committee.layout.layer_count() as LayerIndex).map(derive).collect())
    }
}

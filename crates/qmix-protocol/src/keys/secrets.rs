//! The secrets file: contributions, layer seeds and coin seeds.

use std::collections::BTreeMap;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use qmix_crypto::{LayerContext, LayerSecret, LayerSeed};

use crate::committee::Committee;
use crate::context::Context;
use crate::driver::{Action, Secrets};
use crate::ids::{Epoch, MemberIndex};
use crate::ledger::dealing::{
    Dealing, DealingStatement, LayerIndex, encode_secret, hash_secret, holds_layer,
    iter_held_layers,
};
use crate::ledger::keys::Seeding;

const FORMAT_VERSION: u8 = 1;

/// A layer's seed at the earliest epoch for which the member can still derive the key.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct EpochSeed {
    pub epoch: Epoch,
    pub seed: LayerSeed,
}

impl EpochSeed {
    /// Returns the key of `layer` in `epoch`, or `None` if the seed is from a later epoch.
    pub fn derive_secret(
        &self,
        committee: &Committee,
        layer: LayerIndex,
        epoch: Epoch,
    ) -> Option<LayerSecret> {
        let mut current = (self.epoch <= epoch).then(|| self.clone())?;
        current.ratchet_to(epoch);
        let context = LayerContext {
            network: committee.network,
            cascade: committee.cascade.0,
            group: committee.group.0,
            epoch: epoch.0,
        };
        Some(current.seed.derive_secret(&context, committee.layout, layer.into()))
    }

    fn ratchet_to(&mut self, epoch: Epoch) {
        while self.epoch < epoch {
            *self = Self { epoch: self.epoch.next(), seed: self.seed.ratchet() };
        }
    }
}

/// Every secret of a member except its identity key.
#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct SecretsFile {
    dealings: BTreeMap<DealingStatement, Dealing>,
    /// By generation and layer.
    seeds: BTreeMap<(u64, LayerIndex), EpochSeed>,
    /// These are never ratcheted or reseeded. They protect liveness only.
    coin_seeds: BTreeMap<LayerIndex, LayerSeed>,
    #[borsh(skip)]
    is_modified: bool,
}

impl SecretsFile {
    /// Decodes the content of [`Action::WriteSecrets`]. Empty input gives an empty file.
    pub fn decode(bytes: &[u8]) -> io::Result<Self> {
        match bytes {
            [] => Ok(Self::default()),
            [FORMAT_VERSION, body @ ..] => borsh::from_slice(body),
            [version, ..] => Err(io::Error::other(format!(
                "the secrets file has format version {version}; expected {FORMAT_VERSION}"
            ))),
        }
    }

    /// Iterates over generation, layer and seed, in ascending order.
    pub fn iter_seeds(&self) -> impl DoubleEndedIterator<Item = (u64, LayerIndex, &EpochSeed)> {
        self.seeds.iter().map(|(&(generation, layer), seed)| (generation, layer, seed))
    }

    pub fn iter_dealings(&self) -> impl Iterator<Item = &Dealing> {
        self.dealings.values()
    }

    pub fn coin_seeds(&self) -> &BTreeMap<LayerIndex, LayerSeed> {
        &self.coin_seeds
    }

    pub(super) fn iter_statements(
        &self,
        generation: u64,
        dealer: MemberIndex,
    ) -> impl Iterator<Item = DealingStatement> {
        let statements = self.dealings.keys().copied();
        statements.filter(move |statement| {
            (statement.generation, statement.dealer) == (generation, dealer)
        })
    }

    pub(super) fn get_dealing(&self, statement: &DealingStatement) -> Option<&Dealing> {
        self.dealings.get(statement)
    }

    pub(super) fn get_seed(&self, generation: u64, layer: LayerIndex) -> Option<&EpochSeed> {
        self.seeds.get(&(generation, layer))
    }

    /// Returns whether the key of `layer` in `epoch` derives from a stored seed of `generation`.
    pub(super) fn has_seed(&self, generation: u64, layer: LayerIndex, epoch: Epoch) -> bool {
        self.get_seed(generation, layer).is_some_and(|seed| seed.epoch <= epoch)
    }

    /// Adds the contributions of a consistent `part` to those stored.
    pub(super) fn insert_dealing(&mut self, mut part: Dealing) -> DealingStatement {
        let statement = part.compute_statement();
        let contributions = std::mem::take(&mut part.contributions);
        let stored = &mut self.dealings.entry(statement).or_insert(part).contributions;
        let previous_count = stored.len();
        stored.extend(contributions);
        self.is_modified |= stored.len() > previous_count;
        statement
    }

    pub(super) fn insert_seed(&mut self, generation: u64, layer: LayerIndex, seed: EpochSeed) {
        self.seeds.insert((generation, layer), seed);
        self.is_modified = true;
    }

    pub(super) fn insert_coin_seed(&mut self, layer: LayerIndex, seed: LayerSeed) {
        self.coin_seeds.insert(layer, seed);
        self.is_modified = true;
    }

    /// Drops the dealings that `seeding` did not choose, and derives each missing seed that is
    /// needed from `first_epoch` on and whose contributions are complete.
    pub(super) fn apply_seeding(
        &mut self,
        context: &Context,
        seeding: &Seeding,
        first_epoch: Epoch,
    ) {
        let (committee, generation) = (context.committee(), seeding.generation);
        self.retain_dealings(|statement| {
            statement.generation != generation
                || seeding.dealers.get(&statement.dealer) == Some(&statement.digest)
        });
        for layer in iter_held_layers(committee, context.own_index()) {
            if self.has_seed(generation, layer, first_epoch.max(seeding.first_epoch)) {
                continue;
            }
            let contributions: Option<Vec<_>> = (seeding.iter_statements())
                .filter(|statement| holds_layer(committee, statement.dealer, layer))
                .map(|statement| self.dealings.get(&statement)?.contributions.get(&layer))
                .collect();
            let Some(contributions) = contributions else { continue };
            let value = (generation, layer, contributions);
            let derive = |domain| LayerSeed::from_bytes(hash_secret(domain, committee, &value));
            let (seed, coin_seed) = (derive("qmix/layer-seed"), derive("qmix/coin-seed"));
            self.insert_seed(generation, layer, EpochSeed { epoch: seeding.first_epoch, seed });
            if generation == 0 {
                self.insert_coin_seed(layer, coin_seed);
            }
        }
    }

    /// Removes everything that gives the keys of an epoch before `epoch`, which is in `seeding`.
    pub(super) fn erase_before(&mut self, seeding: &Seeding, epoch: Epoch) {
        let first_generation = seeding.generation + u64::from(epoch > seeding.first_epoch);
        self.retain_dealings(|statement| statement.generation >= first_generation);
        self.seeds.retain(|&(generation, _), seed| {
            let is_current = generation >= seeding.generation;
            self.is_modified |= !is_current || seed.epoch < epoch;
            if is_current {
                seed.ratchet_to(epoch);
            }
            is_current
        });
    }

    /// Queues a write of the file if it changed.
    pub(super) fn flush(&mut self, context: &mut Context) {
        if std::mem::take(&mut self.is_modified) {
            let bytes = encode_secret(&(FORMAT_VERSION, &*self));
            context.actions.push(Action::WriteSecrets(Secrets(bytes)));
        }
    }

    fn retain_dealings(&mut self, is_retained: impl Fn(&DealingStatement) -> bool) {
        let previous_count = self.dealings.len();
        self.dealings.retain(|statement, _| is_retained(statement));
        self.is_modified |= self.dealings.len() < previous_count;
    }
}

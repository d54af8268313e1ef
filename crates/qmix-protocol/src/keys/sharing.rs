//! Recovery of missing secrets from co-holders. Every secret is checked against a decided
//! commitment or a certified public key, so one honest co-holder suffices.

use std::collections::{BTreeMap, BTreeSet};

use qmix_crypto::{CoinSecret, LayerSeed};

use super::secrets::EpochSeed;
use super::{Keys, SharedSecrets};
use crate::certificate::EpochKeysCertificate;
use crate::context::Context;
use crate::ids::{Epoch, MemberIndex};
use crate::ledger::dealing::{Dealing, LayerIndex, holds_layer, iter_held_layers};
use crate::ledger::keys::find_seeding;

/// Bound on the certificates that one message makes its receiver verify.
const MAX_SHARED_EPOCH_COUNT: usize = 8;

impl Keys {
    /// Returns whether a seed or coin seed of a decided seeding is missing.
    pub(super) fn check_missing_secrets(&self, context: &Context) -> bool {
        iter_held_layers(context.committee(), context.own_index()).any(|layer| {
            self.seedings.iter().any(|seeding| {
                let epoch = self.first_epoch.max(seeding.first_epoch);
                !self.secrets.has_seed(seeding.generation, layer, epoch)
                    || !self.secrets.coin_seeds().contains_key(&layer)
            })
        })
    }

    pub(super) fn collect_shared_secrets(
        &self,
        context: &Context,
        receiver: MemberIndex,
    ) -> SharedSecrets {
        let committee = context.committee();
        let is_shared = |layer| holds_layer(committee, receiver, layer);
        let epochs: BTreeSet<Epoch> =
            self.secrets.iter_seeds().map(|(_, _, seed)| seed.epoch).collect();
        let collect_seeds = |epoch| {
            let certificate = self.certificates.get_epoch(committee.group, epoch)?;
            let seeds = (self.secrets.iter_seeds())
                .filter(|&(_, layer, seed)| seed.epoch == epoch && is_shared(layer))
                .map(|(_, layer, seed)| (layer, seed.seed.clone()));
            Some((certificate.clone(), seeds.collect()))
        };
        let mut coin_seeds = self.secrets.coin_seeds().clone();
        coin_seeds.retain(|&layer, _| is_shared(layer));
        let dealings =
            self.secrets.iter_dealings().map(|dealing| dealing.extract_part(committee, receiver));
        SharedSecrets {
            dealings: dealings.collect(),
            seeds: epochs.into_iter().filter_map(collect_seeds).collect(),
            coin_seeds,
        }
    }

    /// Keeps the missing secrets that verify. Returns false if the sender forged one.
    pub(super) fn insert_shared_secrets(
        &mut self,
        context: &Context,
        shared: SharedSecrets,
    ) -> bool {
        let mut seeds = shared.seeds.into_iter().take(MAX_SHARED_EPOCH_COUNT);
        shared.dealings.iter().all(|dealing| self.insert_shared_dealing(context, dealing))
            && seeds
                .all(|(certificate, seeds)| self.insert_shared_seeds(context, &certificate, seeds))
            && self.insert_shared_coin_seeds(context, shared.coin_seeds)
    }

    fn insert_shared_dealing(&mut self, context: &Context, dealing: &Dealing) -> bool {
        let statement = dealing.compute_statement();
        if !self
            .seedings
            .iter()
            .flat_map(|seeding| seeding.iter_statements())
            .any(|decided| decided == statement)
        {
            return true;
        }
        let part = dealing.extract_part(context.committee(), context.own_index());
        let is_consistent = part.is_consistent(context.committee());
        if is_consistent {
            self.secrets.insert_dealing(part);
        }
        is_consistent
    }

    fn insert_shared_seeds(
        &mut self,
        context: &Context,
        certificate: &EpochKeysCertificate,
        seeds: BTreeMap<LayerIndex, LayerSeed>,
    ) -> bool {
        let (committee, epoch) = (context.committee(), certificate.statement.epoch);
        // The generation of a later epoch is not known before more decisions are.
        let seeding = find_seeding(&self.seedings, epoch)
            .filter(|_| epoch < self.ledger.get_first_unfixed_epoch());
        let Some(generation) = seeding.map(|seeding| seeding.generation) else { return true };
        if committee.verify_certificate(certificate).is_none() {
            return false;
        }
        for (layer, seed) in seeds {
            if !holds_layer(committee, context.own_index(), layer)
                || self.secrets.has_seed(generation, layer, epoch.max(self.first_epoch))
            {
                continue;
            }
            let seed = EpochSeed { epoch, seed };
            let key = seed.derive_secret(committee, layer, epoch).map(|secret| secret.get_public());
            if key.as_ref() != certificate.statement.layer_keys.get(usize::from(layer)) {
                return false;
            }
            self.secrets.insert_seed(generation, layer, seed);
        }
        true
    }

    fn insert_shared_coin_seeds(
        &mut self,
        context: &Context,
        seeds: BTreeMap<LayerIndex, LayerSeed>,
    ) -> bool {
        let Some(certified_keys) = self.certificates.get_coin() else { return true };
        for (layer, seed) in seeds {
            if !holds_layer(context.committee(), context.own_index(), layer)
                || self.secrets.coin_seeds().contains_key(&layer)
            {
                continue;
            }
            let key = CoinSecret::from_seed(seed.expose_bytes()).get_public();
            if certified_keys.0.get(usize::from(layer)) != Some(&key) {
                return false;
            }
            self.secrets.insert_coin_seed(layer, seed);
        }
        true
    }
}

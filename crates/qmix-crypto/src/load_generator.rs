//! Shortcuts for a process that plays thousands of clients of a test network. They change no byte that it
//! sends and no result of a check. They keep secrets in memory, so no other program may enable them.

use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use blst::min_sig::SecretKey;
use blstrs::Scalar;

use crate::bls::SIGNATURE_CIPHERSUITE;
use crate::key_exchange::SenderChain;
use crate::packet::PacketSecrets;
use crate::{BlsSignature, BlsVerifyingKey, Digest, EnvelopeKeys, IdentitySecret};

/// Two epochs of the largest networks, at 480 KiB each.
const MAX_KEY_POOL_COUNT: usize = 256;
/// The vector kernel takes as long for one packet's keys as for this many.
const REFILL_COUNT: usize = 8;

static SHORTCUTS: OnceLock<Shortcuts> = OnceLock::new();

/// Enables the shortcuts for the rest of this process. `identities` are those of the network's relays.
pub fn dangerously_enable_shortcuts(identities: &[IdentitySecret]) {
    SHORTCUTS.get_or_init(|| Shortcuts::new(identities));
}

pub(crate) fn get_shortcuts() -> Option<&'static Shortcuts> {
    SHORTCUTS.get()
}

/// The unused secrets of packets for one cascade and epoch.
struct KeyPool {
    envelopes: Vec<EnvelopeKeys>,
    chain: Arc<SenderChain>,
    secrets: Mutex<Vec<PacketSecrets>>,
}

pub(crate) struct Shortcuts {
    /// By compressed public key.
    bls_secrets: HashMap<[u8; 96], Scalar>,
    key_pools: Mutex<VecDeque<Arc<KeyPool>>>,
}

impl Shortcuts {
    fn new(identities: &[IdentitySecret]) -> Self {
        let build_entry = |identity: &IdentitySecret| {
            let scalar = Scalar::from_bytes_be(&identity.get_bls_secret().to_bytes());
            (identity.get_public().bls_key, scalar.expect("a secret key is a scalar"))
        };
        Self {
            bls_secrets: identities.iter().map(build_entry).collect(),
            key_pools: Mutex::default(),
        }
    }

    /// A valid aggregate is unique, so signing with the sum of the secrets replaces two pairings. Returns
    /// `None` if a secret is unknown or their sum is 0.
    pub fn verify_bls(
        &self,
        keys: &[&BlsVerifyingKey],
        digest: &Digest,
        signature: &BlsSignature,
    ) -> Option<bool> {
        let secrets = keys.iter().map(|key| self.bls_secrets.get(&key.0.compress()).copied());
        let secret = SecretKey::from_bytes(&secrets.sum::<Option<Scalar>>()?.to_bytes_be()).ok()?;
        Some(secret.sign(&digest.0, SIGNATURE_CIPHERSUITE, &[]).compress() == signature.0)
    }

    /// Returns unused secrets for `count` packets. `derive` returns a given number of new ones.
    pub fn take_secrets(
        &self,
        envelopes: &[EnvelopeKeys],
        count: usize,
        derive: impl FnOnce(&SenderChain, usize) -> Vec<PacketSecrets>,
    ) -> Vec<PacketSecrets> {
        let pool = self.get_key_pool(envelopes);
        let mut secrets = pool.secrets.lock().unwrap_or_else(PoisonError::into_inner);
        if let missing_count @ 1.. = count.saturating_sub(secrets.len()) {
            secrets.extend(derive(&pool.chain, missing_count.next_multiple_of(REFILL_COUNT)));
        }
        let remaining_count = secrets.len() - count;
        secrets.split_off(remaining_count)
    }

    fn get_key_pool(&self, envelopes: &[EnvelopeKeys]) -> Arc<KeyPool> {
        let mut pools = self.key_pools.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(pool) = pools.iter().find(|pool| pool.envelopes == envelopes) {
            return pool.clone();
        }
        let (chain, secrets) = (SenderChain::get_cached(envelopes), Mutex::default());
        pools.truncate(MAX_KEY_POOL_COUNT - 1);
        pools.push_front(KeyPool { envelopes: envelopes.to_vec(), chain, secrets }.into());
        pools[0].clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{aggregate_bls, verify_bls};

    #[test]
    fn known_secrets_give_the_result_of_the_pairings() {
        let identities = [1, 2, 3, 4].map(|seed| IdentitySecret::from_seed([seed; 32]));
        let keys = identities
            .each_ref()
            .map(|item| BlsVerifyingKey::from_identity(&item.get_public()).unwrap());
        let (shortcuts, keys) = (Shortcuts::new(&identities[..3]), keys.each_ref());
        let digest = Digest([7; 32]);
        let shares = identities.each_ref().map(|identity| identity.sign_bls(&digest));
        let signature = aggregate_bls(&shares[..3]).unwrap();
        for (keys, digest, signature, expected) in [
            (&keys[..3], digest, signature, true),
            (&keys[..2], digest, signature, false),
            (&keys[..3], Digest([8; 32]), signature, false),
            (&keys[..3], digest, shares[0], false),
        ] {
            assert_eq!(verify_bls(keys, &digest, &signature), expected);
            assert_eq!(shortcuts.verify_bls(keys, &digest, &signature), Some(expected));
        }
        assert_eq!(shortcuts.verify_bls(&keys, &digest, &signature), None);
        assert_eq!(shortcuts.verify_bls(&[], &digest, &signature), None);
    }
}

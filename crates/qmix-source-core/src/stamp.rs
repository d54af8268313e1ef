//! The proof of work that gives a packet priority at an overloaded gateway. See `docs/floods.md`.

use argon2::{Algorithm, Argon2, Block, Params, Version};
use rand::{CryptoRng, Rng};

/// Returns new [`Challenge::random_bytes`] for the next packet on the same connection.
pub const CHALLENGE_PATH: &str = "/v1/challenge";
/// A source computes this many hashes for each post. A fixed count hides the speed of its device.
pub const DEFAULT_HASH_COUNT: u32 = 4096;
const SALT: &[u8] = b"qmix/stamp";
/// One hash, which is also the cost of a verification, takes about as long as a TLS handshake.
const MEMORY_KIB: u32 = 256;

/// A *stamp* is a nonce, and its *level* is the number of leading zero bits in the hash of the
/// challenge and the nonce.
#[derive(Clone, Copy, Debug)]
pub struct Challenge {
    /// The gateway's Ed25519 key in the directory. A gateway that forwards the `random_bytes` of
    /// another one therefore gets a stamp that is useless there.
    pub gateway_key: [u8; 32],
    pub random_bytes: [u8; 32],
}

impl Challenge {
    pub fn compute_level(&self, nonce: u64) -> u8 {
        self.compute_hash(nonce, &mut allocate_memory()).leading_zeros() as u8
    }

    /// Returns the best of up to `hash_count` random nonces, which it tries while `should_continue`
    /// returns true. A counter would show how many it tried.
    pub fn find_nonce_with(
        &self,
        rng: &mut impl CryptoRng,
        hash_count: u32,
        should_continue: impl Fn() -> bool,
    ) -> u64 {
        let mut memory = allocate_memory();
        let nonces = (0..hash_count).take_while(|_| should_continue()).map(|_| rng.random());
        let nonce = nonces.min_by_key(|&nonce| self.compute_hash(nonce, &mut memory));
        nonce.unwrap_or_else(|| rng.random())
    }

    fn compute_hash(&self, nonce: u64, memory: &mut [Block]) -> u64 {
        let parameters = Params::new(MEMORY_KIB, 1, 1, None).expect("the parameters are valid");
        let password = [&self.gateway_key[..], &self.random_bytes, &nonce.to_le_bytes()].concat();
        let mut hash = [0; 8];
        Argon2::new(Algorithm::Argon2d, Version::V0x13, parameters)
            .hash_password_into_with_memory(&password, SALT, &mut hash, memory)
            .expect("the lengths are valid");
        u64::from_be_bytes(hash)
    }
}

fn allocate_memory() -> Vec<Block> {
    vec![Block::new(); MEMORY_KIB as usize]
}

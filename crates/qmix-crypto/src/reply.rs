//! Replies sealed to keys that a source derives from a passphrase.
//!
//! A sealed reply is the HPKE encapsulation and the ciphertext of the text's big-endian 16-bit
//! length, the text and zero padding. Nothing in it depends visibly on the recipient.

use argon2::{Algorithm, Argon2, Block, Params, Version};
use borsh::{BorshDeserialize, BorshSerialize};
use rand::CryptoRng;
use zerocopy::{Immutable, IntoBytes};
use zeroize::Zeroizing;

use crate::hpke::KeySchedule;
use crate::layout::TAG_BYTES;
use crate::secret::{SecretBytes, run_and_erase_stack};
use crate::x25519::{self, Point, get_backend, is_zero};
use crate::{CryptoError, Digest, MailboxPublicKey};

/// The longest text of a reply. Shorter texts are padded to this length.
pub const MAX_REPLY_TEXT_BYTES: usize = 870;

const PLAINTEXT_BYTES: usize = size_of::<u16>() + MAX_REPLY_TEXT_BYTES;
const DOMAIN: &str = "qmix v2 reply";
const ARGON2_MEMORY_KIB: u32 = 64 << 10;
const ARGON2_PASS_COUNT: u32 = 3;

/// A reply's text, which only the holder of one [`ReplySeed`] can open or recognise.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, IntoBytes, Immutable)]
#[repr(C)]
pub struct SealedReply {
    /// Random, so it identifies the reply.
    pub encapsulation: [u8; 32],
    pub ciphertext: [u8; PLAINTEXT_BYTES + TAG_BYTES],
}

fn build_key_schedule(network: Digest, reply_key: Point) -> KeySchedule<1> {
    KeySchedule::new(reply_key, [[DOMAIN.as_bytes(), &network.0].concat()])
}

impl SealedReply {
    /// Seals `text` to the `reply_key` of a tip.
    pub fn seal(
        rng: &mut impl CryptoRng,
        network: Digest,
        reply_key: &[u8; 32],
        text: &[u8],
    ) -> Result<Self, CryptoError> {
        if text.len() > MAX_REPLY_TEXT_BYTES {
            return Err(CryptoError::ReplyTooLong { length: text.len() });
        }
        let ephemeral_scalar = Zeroizing::new(x25519::generate_scalar(rng));
        let (encapsulation, exchange) = x25519::encapsulate(&ephemeral_scalar, reply_key);
        if is_zero(&exchange) {
            return Err(CryptoError::InvalidReplyKey);
        }
        let mut ciphertext = [0; PLAINTEXT_BYTES + TAG_BYTES];
        let (length_field, remainder) = ciphertext.split_at_mut(size_of::<u16>());
        length_field.copy_from_slice(&(text.len() as u16).to_be_bytes());
        remainder[..text.len()].copy_from_slice(text);
        let [cipher] =
            build_key_schedule(network, *reply_key).derive_ciphers(&encapsulation, &exchange);
        cipher.seal(&mut ciphertext);
        Ok(Self { encapsulation, ciphertext })
    }
}

/// The secret from which a source derives one reply key for each mailbox key.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ReplySeed {
    secret: SecretBytes,
    network: Digest,
}

impl ReplySeed {
    /// Runs Argon2id on the normalized `passphrase`. Blocks.
    pub fn derive(passphrase: &str, network: Digest) -> Self {
        let parameters =
            Params::new(ARGON2_MEMORY_KIB, ARGON2_PASS_COUNT, 1, None).expect("they are in range");
        let mut memory = Zeroizing::new(vec![Block::new(); parameters.block_count()]);
        let mut secret = SecretBytes(Box::default());
        let hasher = Argon2::new(Algorithm::Argon2id, Version::V0x13, parameters);
        let (password, output) = (passphrase.as_bytes(), &mut *secret.0);
        run_and_erase_stack(|| {
            hasher.hash_password_into_with_memory(password, &network.0, output, &mut *memory)
        })
        .expect("the passphrase is under 4 GiB");
        Self { secret, network }
    }

    /// Returns the `reply_key` for tips that are sealed to `sealing_key`.
    pub fn derive_key(&self, sealing_key: &MailboxPublicKey) -> [u8; 32] {
        let scalar = self.secret.derive(DOMAIN, &sealing_key.0);
        run_and_erase_stack(|| x25519::compute_public_key(&scalar.0))
    }

    /// Returns the index and text of each of `replies` that is sealed to [`Self::derive_key`] of
    /// `sealing_key`.
    pub fn open_replies(
        &self,
        sealing_key: &MailboxPublicKey,
        replies: &[&SealedReply],
    ) -> Vec<(usize, Zeroizing<Vec<u8>>)> {
        let scalar = self.secret.derive(DOMAIN, &sealing_key.0);
        let key_schedule = build_key_schedule(self.network, self.derive_key(sealing_key));
        let open_reply = |reply: &SealedReply, exchange: &Point| {
            let [cipher] = key_schedule.derive_ciphers(&reply.encapsulation, exchange);
            let mut buffer = Zeroizing::new(reply.ciphertext);
            if is_zero(exchange) || !cipher.open(&mut *buffer) {
                return None;
            }
            let (length_field, text) = buffer[..PLAINTEXT_BYTES].split_first_chunk()?;
            Some(Zeroizing::new(text.get(..u16::from_be_bytes(*length_field).into())?.to_vec()))
        };
        let encapsulations = Vec::from_iter(replies.iter().map(|reply| reply.encapsulation));
        run_and_erase_stack(|| {
            let exchanges = get_backend().multiply_all(&scalar.0, &encapsulations);
            (0..replies.len())
                .filter_map(|index| Some((index, open_reply(replies[index], &exchanges[index])?)))
                .collect()
        })
    }
}

//! Keys that protect one message each, with HPKE. Using a key erases it, so whoever recorded the
//! message and later reads the memory of both ends cannot open it.

use rand::CryptoRng;

use crate::CryptoError;
use crate::hpke::KeySchedule;
use crate::layout::TAG_BYTES;
use crate::one_time_cipher::OneTimeCipher;
use crate::secret::{SecretBytes, run_and_erase_stack};
use crate::x25519::{self, Point, is_zero};

const INFO: &[u8] = b"qmix v1 one-time message";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct OneTimePublicKey(pub [u8; 32]);

/// The X25519 key of a message's sender or recipient.
#[derive(Debug)]
pub struct OneTimeSecret(SecretBytes);

fn derive_cipher(sender: &Point, recipient: Point, exchange: &Point) -> OneTimeCipher {
    let [cipher] = KeySchedule::new(recipient, [INFO.into()]).derive_ciphers(sender, exchange);
    cipher
}

impl OneTimeSecret {
    /// `rng` must not keep a state from which its earlier output follows.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        let mut secret = SecretBytes(Box::default());
        rng.fill_bytes(&mut *secret.0);
        Self(secret)
    }

    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        Self(SecretBytes(bytes.into()))
    }

    pub fn expose_bytes(&self) -> &[u8; 32] {
        &self.0.0
    }

    pub fn get_public(&self) -> OneTimePublicKey {
        OneTimePublicKey(run_and_erase_stack(|| x25519::compute_public_key(&self.0.0)))
    }

    /// Returns this key's public key, the ciphertext and its tag.
    pub fn seal_message(
        self,
        recipient: OneTimePublicKey,
        plaintext: &[u8],
    ) -> Result<Vec<u8>, CryptoError> {
        run_and_erase_stack(|| {
            let (sender, exchange) = x25519::encapsulate(&self.0.0, &recipient.0);
            if is_zero(&exchange) {
                return Err(CryptoError::InvalidOneTimeKey);
            }
            let mut message = [&sender, plaintext, &[0; TAG_BYTES]].concat();
            derive_cipher(&sender, recipient.0, &exchange).seal(&mut message[sender.len()..]);
            Ok(message)
        })
    }

    pub fn open_message(self, mut message: Vec<u8>) -> Result<Vec<u8>, CryptoError> {
        let plaintext = run_and_erase_stack(|| {
            let (sender, ciphertext) = message.split_first_chunk_mut()?;
            let (recipient, exchange) = x25519::encapsulate(&self.0.0, sender);
            (!is_zero(&exchange) && derive_cipher(sender, recipient, &exchange).open(ciphertext))
                .then(|| ciphertext[..ciphertext.len() - TAG_BYTES].to_vec())
        });
        plaintext.ok_or(CryptoError::InvalidOneTimeMessage)
    }

    /// Returns the Diffie-Hellman value and the AES key of a message from this key to `recipient`.
    /// Each opens the message, so an audit of a process's memory searches for them.
    pub fn expose_derived_secrets(&self, recipient: OneTimePublicKey) -> [Vec<u8>; 2] {
        let (sender, exchange) = x25519::encapsulate(&self.0.0, &recipient.0);
        [exchange.to_vec(), derive_cipher(&sender, recipient.0, &exchange).key.to_vec()]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_key(byte: u8) -> OneTimeSecret {
        OneTimeSecret::from_bytes([byte; 32])
    }

    #[test]
    fn only_the_recipient_opens_the_unchanged_message() {
        let message = build_key(1).seal_message(build_key(2).get_public(), b"seed").unwrap();
        assert_eq!(build_key(2).open_message(message.clone()).unwrap(), b"seed");
        assert!(build_key(3).open_message(message.clone()).is_err());
        for index in 0..message.len() {
            let mut altered = message.clone();
            altered[index] ^= 0x80;
            assert!(build_key(2).open_message(altered).is_err());
            assert!(build_key(2).open_message(message[..index].to_vec()).is_err());
        }
    }

    #[test]
    fn recipient_of_low_order_is_refused() {
        assert!(build_key(1).seal_message(OneTimePublicKey([0; 32]), b"seed").is_err());
    }
}

//! The key schedule of HPKE (RFC 9180) in base mode, for one message per encapsulation, with
//! DHKEM(X25519, HKDF-SHA256), HKDF-SHA256 and AES-128-GCM.
//!
//! HPKE libraries compute the Diffie-Hellman value themselves, one at a time. Taking it as a
//! parameter lets the caller batch it. The tests compare this module with the `hpke` crate.

use hkdf::{Hkdf, HkdfExtract};
use sha2::Sha256;
use zeroize::Zeroizing;

use crate::one_time_cipher::OneTimeCipher;
use crate::x25519::Point;

const VERSION_LABEL: &[u8] = b"HPKE-v1";
const KEM_SUITE: &[u8] = b"KEM\x00\x20";
const HPKE_SUITE: &[u8] = b"HPKE\x00\x20\x00\x01\x00\x01";
const BASE_MODE: u8 = 0;

/// The part of the key schedule that is common to all messages for one recipient, for each of
/// `COUNT` values of `info`.
pub(crate) struct KeySchedule<const COUNT: usize> {
    recipient: Point,
    contexts: [Vec<u8>; COUNT],
    unsalted_extractor: HkdfExtract<Sha256>,
}

impl<const COUNT: usize> KeySchedule<COUNT> {
    pub(crate) fn new(recipient: Point, infos: [Vec<u8>; COUNT]) -> Self {
        let unsalted_extractor = HkdfExtract::new(None);
        let hash_input = |label: &[u8], input: &[u8]| {
            add_labeled(unsalted_extractor.clone(), HPKE_SUITE, label, input).finalize().0
        };
        let psk_id_hash = hash_input(b"psk_id_hash", &[]);
        let contexts = infos.map(|info| {
            [&[BASE_MODE], &psk_id_hash[..], &hash_input(b"info_hash", &info)].concat()
        });
        Self { recipient, contexts, unsalted_extractor }
    }

    /// Derives the first message's cipher for each `info`, from the `encapsulation` and its
    /// Diffie-Hellman value.
    pub(crate) fn derive_ciphers(
        &self,
        encapsulation: &Point,
        exchange: &Point,
    ) -> [OneTimeCipher; COUNT] {
        let extractor = self.unsalted_extractor.clone();
        let (_, kem_key) = add_labeled(extractor, KEM_SUITE, b"eae_prk", exchange).finalize();
        let kem_context = [*encapsulation, self.recipient];
        let shared_secret: Zeroizing<[u8; 32]> =
            expand_labeled(&kem_key, KEM_SUITE, b"shared_secret", kem_context.as_flattened())
                .into();
        let extractor = HkdfExtract::new(Some(&*shared_secret));
        let (_, secret) = add_labeled(extractor, HPKE_SUITE, b"secret", &[]).finalize();
        self.contexts.each_ref().map(|context| OneTimeCipher {
            key: expand_labeled(&secret, HPKE_SUITE, b"key", context),
            nonce: expand_labeled(&secret, HPKE_SUITE, b"base_nonce", context),
        })
    }
}

/// Adds the input of the RFC's `LabeledExtract` to `extractor`.
fn add_labeled(
    mut extractor: HkdfExtract<Sha256>,
    suite: &[u8],
    label: &[u8],
    input: &[u8],
) -> HkdfExtract<Sha256> {
    for part in [VERSION_LABEL, suite, label, input] {
        extractor.input_ikm(part);
    }
    extractor
}

/// The RFC's `LabeledExpand`.
fn expand_labeled<const LENGTH: usize>(
    key: &Hkdf<Sha256>,
    suite: &[u8],
    label: &[u8],
    info: &[u8],
) -> [u8; LENGTH] {
    let mut output = [0; LENGTH];
    let length = (LENGTH as u16).to_be_bytes();
    key.expand_multi_info(&[&length, VERSION_LABEL, suite, label, info], &mut output)
        .expect("LENGTH is at most one SHA-256 output");
    output
}

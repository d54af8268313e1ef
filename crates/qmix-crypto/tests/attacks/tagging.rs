//! Byzantine members change a victim's packet just before the exit's last layer, whose key they
//! lack, and look for the change in the output. This takes more than f Byzantine members, or a bug
//! in the attestations.

#[path = "../../src/packet/cipher.rs"]
mod cipher;

use aws_lc_rs::cipher::{AES_128, EncryptingKey, EncryptionContext, UnboundCipherKey};
use qmix_crypto::packet::*;
use qmix_crypto::{MailboxSecret, TipId, open_entries, seal_tip};
use rand::Rng;

use crate::build_group;
use crate::common::SEAL_CONTEXT;
use crate::key_exchange::BodyKey;

const TIP_COUNT: usize = 100;

type BodyCipher = fn(&BodyKey, &mut [u8]);

/// The functions that wrap and that peel a control's layer.
const PLAIN_CTR: [BodyCipher; 2] = [apply_key_stream, apply_key_stream];
const WRONG_DIRECTION: [BodyCipher; 2] = [cipher::peel_body, cipher::wrap_body];

fn apply_key_stream([key, counter]: &BodyKey, body: &mut [u8]) {
    let key = EncryptingKey::ctr(UnboundCipherKey::new(&AES_128, key).unwrap()).unwrap();
    key.less_safe_encrypt(body, EncryptionContext::Iv128(counter.into())).unwrap();
}

fn flip_last_bit(bytes: &[u8]) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    *bytes.last_mut().unwrap() ^= 1;
    bytes
}

/// The last layer's outputs for one tip's packet, unchanged and with its last bit flipped.
struct Outputs {
    original: Vec<u8>,
    tagged: Vec<u8>,
}

/// Sends tips through the product's last layer, or through that of `control`. Returns for how many
/// of them `is_traced`, which also gets the newsroom's key.
fn count_traced(
    control: Option<[BodyCipher; 2]>,
    is_traced: impl Fn(&MailboxSecret, &Outputs) -> bool,
) -> usize {
    let (mut rng, cascade) = build_group();
    let (rng, ranges) = (&mut rng, SelectorRanges::new(1));
    let (last_secret, known_secrets) = cascade.secrets[0].split_last().unwrap();
    let mailbox = MailboxSecret::generate(rng);
    let trace_tip = |_: &usize| {
        let entry =
            seal_tip(rng, &SEAL_CONTEXT, 0, &mailbox.get_public(), TipId([1; 16]), b"tip").unwrap();
        let mut body = encode_body(rng, ranges, &entry).unwrap();
        let [original, tagged] = if let Some([wrap, peel]) = control {
            let key = rng.random();
            wrap(&key, &mut body);
            [body.clone(), flip_last_bit(&body)].map(|mut input| {
                peel(&key, &mut input);
                decode_body(ranges, &input)
            })
        } else {
            let mixed = convert_packets(&[&wrap_packets(rng, &cascade.envelopes, &[body])[0]]);
            let input = known_secrets
                .iter()
                .fold(mixed, |packet, secret| peel_packet(secret, &packet, None));
            [&input, &flip_last_bit(&input)]
                .map(|input| peel_packet(last_secret, input, Some(ranges)))
        };
        assert_eq!(original, entry);
        is_traced(&mailbox, &Outputs { original, tagged })
    };
    (0..TIP_COUNT).filter(trace_tip).count()
}

#[test]
fn newsroom_cannot_remove_a_tag_unless_layers_are_plain_ctr() {
    let opens_untagged = |mailbox: &MailboxSecret, outputs: &Outputs| {
        !open_entries(mailbox, &SEAL_CONTEXT, &flip_last_bit(&outputs.tagged)).is_empty()
    };
    assert_eq!(count_traced(None, opens_untagged), 0);
    assert_eq!(count_traced(Some(PLAIN_CTR), opens_untagged), TIP_COUNT);
}

#[test]
fn tagged_copy_is_unrelated_to_its_original_unless_the_cipher_is_reversed() {
    let shares_bytes = |_: &MailboxSecret, Outputs { original, tagged }: &Outputs| {
        original.chunks_exact(8).zip(tagged.chunks_exact(8)).any(|(left, right)| left == right)
    };
    assert_eq!(count_traced(None, shares_bytes), 0);
    assert_eq!(count_traced(Some(WRONG_DIRECTION), shares_bytes), TIP_COUNT);
}

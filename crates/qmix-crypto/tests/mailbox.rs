//! Tip sealing, also against the `hpke` crate.

use hpke::aead::AesGcm128;
use hpke::kdf::HkdfSha256;
use hpke::kem::X25519HkdfSha256;
use hpke::{Deserializable, Kem, OpModeR, OpModeS, Serializable};
use qmix_crypto::*;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

type KemPublicKey = <X25519HkdfSha256 as Kem>::PublicKey;

const CONTEXT: SealContext = SealContext { network: Digest([7; 32]), cascade: 1, epoch: 9 };
const TIP_ID: TipId = TipId([4; 16]);

fn build_v1_info() -> Vec<u8> {
    [&b"qmix v1 tip"[..], &[7; 32], &1_u32.to_le_bytes(), &9_u64.to_le_bytes()].concat()
}

fn build_v2_info() -> Vec<u8> {
    [&b"qmix v2 tip"[..], &[7; 32]].concat()
}

fn build_plaintext(length_field: u16, tip: &[u8]) -> Vec<u8> {
    [&TIP_ID.0[..], &length_field.to_be_bytes(), tip, &vec![0; MAX_TIP_BYTES - tip.len()]].concat()
}

#[test]
fn hpke_crate_opens_a_sealed_tip() {
    let rng = &mut ChaCha20Rng::seed_from_u64(1);
    let mailbox = MailboxSecret::generate(rng);
    let (bucket, key) = (0x0102_0304, mailbox.get_public());
    for (entry, info) in [
        (seal_tip(rng, &CONTEXT, bucket, &key, TIP_ID, b"tip").unwrap(), build_v1_info()),
        (seal_tip_v2(rng, CONTEXT.network, bucket, &key, TIP_ID, b"tip").unwrap(), build_v2_info()),
    ] {
        assert_eq!((entry.len(), &entry[..4]), (BUCKET_ENTRY_BYTES, &[1, 2, 3, 4][..]));
        assert_eq!(get_entry_bucket(&entry), 0x0102_0304);
        let plaintext = hpke::single_shot_open::<AesGcm128, HkdfSha256, X25519HkdfSha256>(
            &OpModeR::Base,
            &Deserializable::from_bytes(mailbox.expose_bytes()).unwrap(),
            &Deserializable::from_bytes(&entry[4..36]).unwrap(),
            &info,
            &entry[36..],
            &[],
        );
        assert_eq!(plaintext.unwrap(), build_plaintext(3, b"tip"));
    }
}

#[test]
fn entry_from_the_hpke_crate_opens_unless_its_length_field_is_too_large() {
    let rng = &mut ChaCha20Rng::seed_from_u64(2);
    let mailbox = MailboxSecret::generate(rng);
    let content = [&[8, 9][..], &[0; 32], &[b'p'; 2014]].concat();
    for (info, length_field, expected_tip) in [
        (build_v1_info(), 3, Some(&content[..3])),
        (build_v1_info(), 2049, None),
        (build_v1_info(), 0x8000 + 3, None),
        (build_v2_info(), 2048, Some(&content)),
        (build_v2_info(), 2049, None),
        (build_v2_info(), 0x8000 + 2014, Some(&[b'p'; 2014])),
        (build_v2_info(), 0x8000 + 2015, None),
    ] {
        let expected = Vec::from_iter(expected_tip.map(|tip| (TIP_ID, tip.to_vec())));
        let (encapsulation, ciphertext) =
            hpke::single_shot_seal::<AesGcm128, HkdfSha256, X25519HkdfSha256, _>(
                &OpModeS::Base,
                &KemPublicKey::from_bytes(&mailbox.get_public().0).unwrap(),
                &info,
                &build_plaintext(length_field, &content),
                &[],
                rng,
            )
            .unwrap();
        let entry = [&[0; 4][..], &encapsulation.to_bytes(), &ciphertext].concat();
        assert_eq!(open_entries(&mailbox, &CONTEXT, &entry), expected);
    }
}

#[test]
fn only_own_tips_of_the_same_context_open() {
    let rng = &mut ChaCha20Rng::seed_from_u64(3);
    let (mailbox, neighbor) = (MailboxSecret::generate(rng), MailboxSecret::generate(rng));
    let tips = [vec![], vec![0], vec![0xff; MAX_TIP_BYTES]];
    let mut entries = Vec::new();
    for tip in &tips {
        entries.extend(seal_cover(rng, &CONTEXT, 0));
        entries.extend([0; BUCKET_ENTRY_BYTES]);
        for (context, recipient) in [
            (CONTEXT, &mailbox),
            (CONTEXT, &neighbor),
            (SealContext { network: Digest::default(), ..CONTEXT }, &mailbox),
            (SealContext { cascade: 2, ..CONTEXT }, &mailbox),
            (SealContext { epoch: 10, ..CONTEXT }, &mailbox),
        ] {
            entries
                .extend(seal_tip(rng, &context, 0, &recipient.get_public(), TIP_ID, tip).unwrap());
        }
    }
    entries.push(0);
    assert_eq!(open_entries(&mailbox, &CONTEXT, &entries), tips.map(|tip| (TIP_ID, tip)));
}

#[test]
fn version_2_entry_opens_in_every_cascade_and_epoch_of_its_network() {
    let rng = &mut ChaCha20Rng::seed_from_u64(5);
    let (mailbox, neighbor) = (MailboxSecret::generate(rng), MailboxSecret::generate(rng));
    let entry =
        seal_tip_v2(rng, CONTEXT.network, 0, &mailbox.get_public(), TIP_ID, b"tip").unwrap();
    for (secret, context, expected_count) in [
        (&mailbox, CONTEXT, 1),
        (&mailbox, SealContext { cascade: 2, epoch: 10, ..CONTEXT }, 1),
        (&mailbox, SealContext { network: Digest::default(), ..CONTEXT }, 0),
        (&neighbor, CONTEXT, 0),
    ] {
        assert_eq!(open_entries(secret, &context, &entry).len(), expected_count);
    }
}

#[test]
fn long_tip_and_low_order_mailbox_key_are_errors() {
    let rng = &mut ChaCha20Rng::seed_from_u64(4);
    let recipient = MailboxSecret::generate(rng).get_public();
    let error = seal_tip(rng, &CONTEXT, 0, &recipient, TIP_ID, &[0; 2049]).unwrap_err();
    assert_eq!(error.to_string(), "the tip has 2049 bytes; the limit is 2048");
    let result = seal_tip(rng, &CONTEXT, 0, &MailboxPublicKey([0; 32]), TIP_ID, b"tip");
    assert_eq!(result, Err(CryptoError::InvalidMailboxKey));
}

#[test]
fn part_opens_with_its_header_unless_that_is_invalid() {
    let rng = &mut ChaCha20Rng::seed_from_u64(6);
    let mailbox = MailboxSecret::generate(rng);
    let (key, body) = (mailbox.get_public(), vec![1; MAX_PART_BYTES]);
    for (index, count, is_valid) in [(0, 1, true), (8, 9, true), (2, 2, false), (0, 10, false)] {
        let part = TipPart { index, count, reply_key: [3; 32] };
        let mut seal = |body: &[u8]| seal_part(rng, CONTEXT.network, 0, &key, TIP_ID, part, body);
        let expected = is_valid.then(|| OpenedTip {
            id: TIP_ID,
            part: Some(part),
            body: body.clone(),
            manifest: None,
            starts_thread: false,
        });
        assert_eq!(open_parts(&mailbox, &CONTEXT, &seal(&body).unwrap()).pop(), expected);
        assert!(seal(&[1; MAX_PART_BYTES + 1]).is_err());
    }
}

#[test]
fn hpke_crate_opens_a_reply_with_the_specified_secret() {
    // Argon2id of "passphrase" with 64 MiB, 3 passes and 1 lane, from the reference implementation.
    let seed_bytes =
        hex::decode("bc7859962cce652514a82f36126cfe7592606f69e7cc765be548e3699204264d").unwrap();
    let (rng, network) = (&mut ChaCha20Rng::seed_from_u64(9), CONTEXT.network);
    let (seed, sealing_key) = (ReplySeed::derive("passphrase", network), MailboxPublicKey([5; 32]));
    let (reply_key, text) = (seed.derive_key(&sealing_key), [b'r'; MAX_REPLY_TEXT_BYTES]);
    let sealed = SealedReply::seal(rng, network, &reply_key, &text).unwrap();
    let secret = hash_bytes("qmix v2 reply", &[&seed_bytes[..], &sealing_key.0].concat());
    let plaintext = hpke::single_shot_open::<AesGcm128, HkdfSha256, X25519HkdfSha256>(
        &OpModeR::Base,
        &Deserializable::from_bytes(&secret.0).unwrap(),
        &Deserializable::from_bytes(&sealed.encapsulation).unwrap(),
        &[&b"qmix v2 reply"[..], &network.0].concat(),
        &sealed.ciphertext,
        &[],
    );
    assert_eq!(plaintext.unwrap(), [&870_u16.to_be_bytes()[..], &text].concat());
    assert_eq!(seed.open_replies(&sealing_key, &[&sealed]), [(0, text.to_vec().into())]);
    assert_eq!(seed.open_replies(&MailboxPublicKey([6; 32]), &[&sealed]), []);

    let too_long = SealedReply::seal(rng, network, &reply_key, &[0; 871]);
    assert_eq!(too_long, Err(CryptoError::ReplyTooLong { length: 871 }));
    assert_eq!(SealedReply::seal(rng, network, &[0; 32], b""), Err(CryptoError::InvalidReplyKey));
}

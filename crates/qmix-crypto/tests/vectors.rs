//! Recomputes the files in `vectors/`. `QMIX_UPDATE_VECTORS=1` rewrites them after a format change.

use std::path::Path;

use hex::encode;
use qmix_crypto::*;
use rand::{CryptoRng, RngCore};
use serde_json::{Value, json};

fn check_file(name: &str, computed: Value) {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../vectors").join(name);
    if std::env::var_os("QMIX_UPDATE_VECTORS").is_some() {
        std::fs::write(&path, format!("{computed:#}\n")).unwrap();
    }
    let stored: Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    assert!(stored == computed, "{name} differs from what this build computes");
}

fn build_bytes<const LENGTH: usize>(label: &str) -> [u8; LENGTH] {
    let mut bytes = [0; LENGTH];
    blake3::Hasher::new().update(label.as_bytes()).finalize_xof().fill(&mut bytes);
    bytes
}

/// Replays given bytes, so that a vector can state its ephemeral scalars.
struct ReplayedRandomness<'a>(std::slice::Iter<'a, u8>);

impl RngCore for ReplayedRandomness<'_> {
    fn next_u32(&mut self) -> u32 {
        unreachable!("secret scalars are drawn with fill_bytes")
    }

    fn next_u64(&mut self) -> u64 {
        unreachable!("secret scalars are drawn with fill_bytes")
    }

    fn fill_bytes(&mut self, output: &mut [u8]) {
        output.fill_with(|| *self.0.next().unwrap());
    }
}

impl CryptoRng for ReplayedRandomness<'_> {}

#[test]
fn hash_vectors_match() {
    let input: [u8; 4089] = build_bytes("input");
    let hashes = [0, 3, 3222, 4089].map(|length| {
        let input = &input[..length];
        json!({
            "input": encode(input),
            "domain": "qmix v1 example",
            "hash": hash_bytes("qmix v1 example", input),
            "packet_hash": hash_packet(input),
            "chunk_hash": Chunk::new(input.to_vec().into()).digest(),
        })
    });
    let trees = [0, 1, 2, 3, 5, 8].map(|leaf_count| {
        let leaves = (0..leaf_count).map(|index| Digest(build_bytes(&format!("leaf {index}"))));
        let tree = MerkleTree::new(leaves.collect());
        let siblings: Vec<_> =
            (0..leaf_count).map(|index| tree.get_proof(index).siblings).collect();
        json!({ "leaves": tree.leaves(), "root": tree.root(), "siblings": siblings })
    });
    check_file(
        "hashes.json",
        json!({ "format_version": 1, "hashes": hashes, "merkle_trees": trees }),
    );
}

#[test]
fn signature_vectors_match() {
    let digest = Digest(build_bytes("digest"));
    let secrets =
        [0, 1, 2].map(|index| IdentitySecret::from_seed(build_bytes(&format!("identity {index}"))));
    let signers = secrets.each_ref().map(|secret| {
        json!({
            "seed": encode(secret.expose_seed()),
            "public_identity": secret.get_public(),
            "ed25519_signature": encode(secret.sign(&digest).0),
            "bls_signature": encode(secret.sign_bls(&digest).0),
        })
    });
    let aggregate = aggregate_bls(&secrets.map(|secret| secret.sign_bls(&digest))).unwrap();
    check_file(
        "signatures.json",
        json!({ "format_version": 1, "digest": digest, "signers": signers, "bls_aggregate": encode(aggregate.0) }),
    );
}

fn build_packet_vector(fault_count: usize, tip: &[u8]) -> Value {
    let layout = LayerLayout::new(fault_count).unwrap();
    let (network, cascade, epoch, bucket) = (Digest(build_bytes("network")), 258, 70_000, 499);
    let mailbox = MailboxSecret::from_bytes(build_bytes("mailbox"));
    let tip_id = TipId(build_bytes("tip id"));
    let randomness: [u8; 4 * 32] = build_bytes(&format!("randomness {fault_count}"));
    let (scalars, _) = randomness.as_chunks::<32>();
    let rng = &mut ReplayedRandomness(randomness.iter());

    let (mut seeds, mut secrets, mut envelopes) = (Vec::new(), Vec::new(), Vec::new());
    for group in 0..3 {
        let context = LayerContext { network, cascade, group, epoch };
        let mut layers = Vec::new();
        for layer in 0..layout.layer_count() {
            let seed = LayerSeed::from_bytes(build_bytes(&format!("seed {group} {layer}")));
            let secret = seed.derive_secret(&context, layout, layer);
            layers.push(secret.get_public());
            secrets.push(secret);
            seeds.push(seed);
        }
        envelopes.push(EnvelopeKeys { context, layers });
    }
    let context = SealContext { network, cascade, epoch };
    let entry = seal_tip(rng, &context, bucket, &mailbox.get_public(), tip_id, tip).unwrap();
    let packet = wrap_packets(rng, &envelopes, std::slice::from_ref(&entry)).remove(0);

    let mut output = packet.clone();
    let layers: Vec<_> = (seeds.iter().zip(&secrets))
        .map(|(seed, secret)| {
            output = peel_packet(secret, &output).unwrap();
            json!({
                "seed": encode(seed.expose_bytes()),
                "next_epoch_seed": encode(seed.ratchet().expose_bytes()),
                "public_key": encode(secret.get_public().0),
                "output_packet_hash": hash_packet(&output),
            })
        })
        .collect();
    assert_eq!(output, entry);
    let groups: Vec<_> = (layers.chunks(layout.layer_count()).zip(&scalars[1..]))
        .map(|(layers, scalar)| json!({ "ephemeral_scalar": encode(scalar), "layers": layers }))
        .collect();
    json!({
        "fault_count": fault_count, "network": network, "cascade": cascade, "epoch": epoch,
        "bucket": bucket, "tip_id": tip_id, "tip": encode(tip),
        "mailbox_secret_key": encode(mailbox.expose_bytes()),
        "mailbox_public_key": mailbox.get_public(),
        "hpke_ephemeral_scalar": encode(scalars[0]),
        "bucket_entry": encode(entry), "groups": groups, "packet": encode(packet),
    })
}

#[test]
fn packet_vectors_match() {
    let long_tip: [u8; MAX_TIP_BYTES] = build_bytes("tip");
    let packets = [build_packet_vector(1, &long_tip), build_packet_vector(2, b"An example tip.")];
    check_file("packets.json", json!({ "format_version": 1, "packets": packets }));
}

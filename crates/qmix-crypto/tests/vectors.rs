//! Recomputes the files in `vectors/`. `QMIX_UPDATE_VECTORS=1` rewrites them after a format change.

use std::path::Path;

use hex::encode;
use qmix_crypto::packet::{
    BODY_BYTES, MIXED_PACKET_BYTES, PacketSize, SelectorRanges, convert_packets, decode_body,
    derive_cover, encode_body, hash_element, verify_packets,
};
use qmix_crypto::*;
use rand::{CryptoRng, RngCore, SeedableRng};
use rand_chacha::ChaCha20Rng;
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

const CASCADE: u32 = 258;
const EPOCH: u64 = 70_000;
const BUCKET: u32 = 499;
const RANGE_COUNT: u32 = 500;

fn build_context() -> SealContext {
    SealContext { network: Digest(build_bytes("network")), cascade: CASCADE, epoch: EPOCH }
}

/// The inputs that both packet formats share.
struct Example {
    layout: LayerLayout,
    /// The seed and the key of every layer of three groups, in peeling order.
    layers: Vec<(LayerSeed, LayerSecret)>,
    envelopes: Vec<EnvelopeKeys>,
    entry: Vec<u8>,
    /// Random values for the wrapping.
    scalars: [[u8; 32]; 3],
    vector: Value,
}

impl Example {
    fn build_all() -> [Self; 2] {
        [Self::new(1, &build_bytes::<MAX_TIP_BYTES>("tip")), Self::new(2, b"An example tip.")]
    }

    fn new(fault_count: usize, tip: &[u8]) -> Self {
        let layout = LayerLayout::new(fault_count).unwrap();
        let seal_context @ SealContext { network, cascade, epoch } = build_context();
        let (mut layers, mut envelopes) = (Vec::new(), Vec::new());
        for group in 0..3 {
            let context = LayerContext { network, cascade, group, epoch };
            let mut keys = Vec::new();
            for layer in 0..layout.layer_count() {
                let seed = LayerSeed::from_bytes(build_bytes(&format!("seed {group} {layer}")));
                let secret = seed.derive_secret(&context, layout, layer);
                keys.push(secret.get_public());
                layers.push((seed, secret));
            }
            envelopes.push(EnvelopeKeys { context, layers: keys });
        }
        let randomness: [u8; 4 * 32] = build_bytes(&format!("randomness {fault_count}"));
        let [hpke_scalar, scalars @ ..]: [[u8; 32]; 4] =
            randomness.as_chunks().0.try_into().unwrap();
        let mailbox = MailboxSecret::from_bytes(build_bytes("mailbox"));
        let (rng, tip_id) =
            (&mut ReplayedRandomness(hpke_scalar.iter()), TipId(build_bytes("tip id")));
        let entry =
            seal_tip(rng, &seal_context, BUCKET, &mailbox.get_public(), tip_id, tip).unwrap();
        let vector = json!({
            "fault_count": fault_count, "network": network, "cascade": cascade, "epoch": epoch,
            "bucket": BUCKET, "tip_id": tip_id, "tip": encode(tip),
            "mailbox_secret_key": encode(mailbox.expose_bytes()),
            "mailbox_public_key": mailbox.get_public(),
            "hpke_ephemeral_scalar": encode(hpke_scalar), "bucket_entry": encode(&entry),
        });
        Self { layout, layers, envelopes, entry, scalars, vector }
    }

    fn replay_scalars(&self) -> ReplayedRandomness<'_> {
        ReplayedRandomness(self.scalars.as_flattened().iter())
    }

    /// Takes `packet` through all layers with `peel`, and returns the vector of each group.
    fn describe_groups(
        &self,
        packet: &[u8],
        peel: impl Fn(&LayerSecret, &[u8]) -> Vec<u8>,
    ) -> Vec<Value> {
        let mut output = packet.to_vec();
        let layers = Vec::from_iter(self.layers.iter().map(|(seed, secret)| {
            output = peel(secret, &output);
            json!({
                "seed": encode(seed.expose_bytes()),
                "next_epoch_seed": encode(seed.ratchet().expose_bytes()),
                "public_key": encode(secret.get_public().0),
                "output_packet_hash": hash_packet(&output),
            })
        }));
        assert_eq!(output, self.entry);
        layers.chunks(self.layout.layer_count()).map(|layers| json!({ "layers": layers })).collect()
    }
}

#[test]
fn packet_vectors_match() {
    let ranges = SelectorRanges::new(RANGE_COUNT);
    let packets = Example::build_all().map(|example| {
        let body = encode_body(&mut ChaCha20Rng::seed_from_u64(1), ranges, &example.entry).unwrap();
        let posted = &packet::wrap_packets(
            &mut example.replay_scalars(),
            &example.envelopes,
            std::slice::from_ref(&body),
        )[0];
        assert!(verify_packets(&build_context(), &[posted]));
        let mixed = convert_packets(&[posted]);
        let groups = example.describe_groups(&mixed, |secret, input| {
            packet::peel_packet(secret, input, (secret.context().group == 2).then_some(ranges))
        });
        let mut vector = example.vector;
        vector["range_count"] = json!(RANGE_COUNT);
        vector["body"] = json!(encode(body));
        vector["private_key"] = json!(encode(example.scalars[0]));
        vector["posted_packet"] = json!(encode(posted));
        vector["element"] = json!(encode(&mixed[..32]));
        vector["element_hash"] = json!(hash_element(&mixed));
        vector["groups"] = json!(groups);
        vector
    });
    check_file("packets.json", json!({ "format_version": 2, "packets": packets }));
}

/// Relays still peel the packets of format 1 that they stored before an upgrade.
#[test]
fn format_1_packet_vectors_match() {
    let packets = Example::build_all().map(|example| {
        let entries = std::slice::from_ref(&example.entry);
        let packet =
            &format1::wrap_packets(&mut example.replay_scalars(), &example.envelopes, entries)[0];
        let mut groups = example
            .describe_groups(packet, |secret, input| format1::peel_packet(secret, input).unwrap());
        for (group, scalar) in groups.iter_mut().zip(example.scalars) {
            group["ephemeral_scalar"] = json!(encode(scalar));
        }
        let mut vector = example.vector;
        vector["packet"] = json!(encode(packet));
        vector["groups"] = json!(groups);
        vector
    });
    check_file("packets-format-1.json", json!({ "format_version": 1, "packets": packets }));
}

#[test]
fn body_vectors_match() {
    const PREFIX_BYTES: usize = 52;
    let mut prefixes = vec![[0; PREFIX_BYTES], [0xff; PREFIX_BYTES], [1; PREFIX_BYTES]];
    prefixes[2][..16].copy_from_slice(b"qmix reply entry");
    prefixes.extend((0..24).map(|index| build_bytes::<PREFIX_BYTES>(&format!("body {index}"))));
    let bodies = prefixes.iter().zip([64, RANGE_COUNT, 4001].into_iter().cycle()).map(|(prefix, range_count)| {
        let body = [&prefix[..], &[0; BODY_BYTES - PREFIX_BYTES]].concat();
        let entry = decode_body(SelectorRanges::new(range_count), &body);
        json!({ "range_count": range_count, "body_prefix": encode(prefix), "entry_prefix": encode(&entry[..36]) })
    });
    check_file("bodies.json", json!({ "format_version": 2, "bodies": Vec::from_iter(bodies) }));
}

#[test]
fn cover_vectors_match() {
    let (context, batch) = (build_context(), 1_000_003);
    let cover = derive_cover(&context, batch, 16, PacketSize::STANDARD);
    let packets = (cover.chunks(MIXED_PACKET_BYTES)).map(
        |packet| json!({ "element": encode(&packet[..32]), "packet_hash": hash_packet(packet) }),
    );
    check_file(
        "cover.json",
        json!({
            "format_version": 2, "network": context.network, "cascade": CASCADE, "epoch": EPOCH,
            "batch": batch, "packets": Vec::from_iter(packets),
        }),
    );
}

//! One batch of full-length tips through a cascade of three groups of seven members.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use qmix_crypto::packet::*;
use qmix_crypto::*;
use qmix_protocol::MemberIndex;
use qmix_protocol::blob::CHUNK_PACKET_COUNT;
use qmix_protocol::mixing::{LayerMode, Run};
use qmix_protocol::transfer::{ErasureCode, decode_chunk};
use rand::{CryptoRng, Rng};
use serde::Serialize;

use super::peel::time_per_item;

/// A typical number of consecutive layers that a member peels in one call.
pub(super) const RUN_LAYER_COUNT: usize = 4;
/// One original fragment and two recovery fragments, as in a typical join.
const SENDERS: [MemberIndex; 3] = [MemberIndex(0), MemberIndex(3), MemberIndex(6)];
const FAULT_COUNT: usize = 2;
const GROUP_COUNT: u8 = 3;
const CONTEXT: SealContext = SealContext { network: Digest([0; 32]), cascade: 0, epoch: 0 };

/// Times in microseconds per packet.
#[derive(Serialize)]
pub(super) struct QmixTimes {
    /// The entry group's first layer alone: peel, sort and digest.
    pub(super) qmix_microseconds: f64,
    /// One layer of the entry group's first `RUN_LAYER_COUNT`, as a member computes it: with the
    /// sort, the digests and the member's fragment of each step.
    pub(super) run_layer_microseconds: f64,
    /// One step, decoded from three fragments and checked.
    pub(super) decode_microseconds: f64,
    /// The exit group's last layer alone, with the rewrite of each body as a bucket entry.
    pub(super) exit_layer_microseconds: f64,
    /// The check of a posted packet in a block of `CHUNK_PACKET_COUNT`, and its conversion.
    pub(super) verify_microseconds: f64,
    /// One packet of derived cover.
    pub(super) cover_microseconds: f64,
    /// The encoding of a sealed tip as a body.
    pub(super) encode_microseconds: f64,
    /// All layers around a body, and the signature.
    pub(super) wrap_microseconds: f64,
    /// One bucket entry, opened by its recipient.
    pub(super) open_microseconds: f64,
}

/// Times each operation once, and checks that the timed outputs lead to exactly the sent tips.
pub(super) fn measure_qmix(packet_count: usize) -> Result<QmixTimes> {
    let rng = &mut rand::rng();
    let layout = LayerLayout::new(FAULT_COUNT)?;
    let (secrets, envelopes): (Vec<_>, Vec<_>) =
        (0..GROUP_COUNT).map(|group| generate_group_keys(rng, layout, group)).unzip();
    let mailbox = MailboxSecret::generate(rng);
    let mut sent_tips: Vec<(TipId, Vec<u8>)> = (0..packet_count)
        .map(|_| (TipId(rng.random()), rng.random::<[u8; MAX_TIP_BYTES]>().to_vec()))
        .collect();
    let entries = (sent_tips.iter())
        .map(|(tip_id, tip)| seal_tip(rng, &CONTEXT, 0, &mailbox.get_public(), *tip_id, tip))
        .collect::<Result<Vec<_>, _>>()?;

    let ranges = SelectorRanges::new(1);
    let (bodies, encode_microseconds) = time_per_item(packet_count, || {
        entries.iter().map(|entry| encode_body(rng, ranges, entry)).collect::<Result<Vec<_>, _>>()
    });
    let bodies = bodies?;
    let (packets, wrap_microseconds) =
        time_per_item(packet_count, || wrap_packets(rng, &envelopes, &bodies));
    let (input, verify_microseconds) = time_per_item(packet_count, || admit_packets(&packets));
    let input = input.context("a wrapped packet did not verify")?;
    let (cover, cover_microseconds) = time_per_item(packet_count, || {
        derive_cover(&CONTEXT, 0, packet_count, PacketSize::STANDARD)
    });
    ensure!(
        cover.len() == packet_count * MIXED_PACKET_BYTES,
        "the cover has {} bytes",
        cover.len()
    );

    let (first_run, later_layers) = secrets[0].split_at(RUN_LAYER_COUNT);
    let (run_output, run_layer_microseconds, decode_microseconds) =
        measure_run(layout, first_run, &input, packet_count)?;
    let (layer_output, qmix_microseconds) =
        time_per_item(packet_count, || peel_batch(&first_run[..1], &input, None));
    let expected_output = peel_batch(&first_run[1..], &layer_output, None);
    ensure!(
        expected_output.concat() == run_output,
        "the decoded step differs from the output of {RUN_LAYER_COUNT} layers"
    );

    let (exit_run, last_layer) = secrets[2].split_at(layout.layer_count() - 1);
    let last_input = [later_layers, &secrets[1], exit_run]
        .iter()
        .fold(expected_output, |batch, run| peel_batch(run, &batch, None));
    let (exit_output, exit_layer_microseconds) =
        time_per_item(packet_count, || peel_batch(last_layer, &last_input, Some(ranges)));
    let bucket = exit_output.concat();
    let (mut received_tips, open_microseconds) =
        time_per_item(packet_count, || open_entries(&mailbox, &CONTEXT, &bucket));
    received_tips.sort();
    sent_tips.sort();
    ensure!(
        received_tips == sent_tips,
        "the {} received tips differ from the {packet_count} sent tips",
        received_tips.len()
    );
    Ok(QmixTimes {
        qmix_microseconds,
        run_layer_microseconds,
        decode_microseconds,
        exit_layer_microseconds,
        verify_microseconds,
        cover_microseconds,
        encode_microseconds,
        wrap_microseconds,
        open_microseconds,
    })
}

/// Returns the mixed form of each block of `packets`, or `None` if one is invalid.
fn admit_packets(packets: &[Vec<u8>]) -> Option<Vec<Bytes>> {
    let admit_block = |block: &[Vec<u8>]| {
        let block = Vec::from_iter(block.iter().map(Vec::as_slice));
        verify_packets(&CONTEXT, &block).then(|| convert_packets(&block).into())
    };
    packets.chunks(CHUNK_PACKET_COUNT).map(admit_block).collect()
}

/// Returns the step after `secrets` as a joiner decodes it, and the times of a layer and of decoding.
fn measure_run(
    layout: LayerLayout,
    secrets: &[LayerSecret],
    packets: &[Bytes],
    packet_count: usize,
) -> Result<(Vec<u8>, f64, f64)> {
    let mode = LayerMode::WideBlock { size: PacketSize::STANDARD, exit_bucket_count: None };
    let compute_last_fragment = |sender| {
        let mut run = Run::new(layout, sender, mode, secrets.to_vec(), packets.to_vec());
        loop {
            match run.compute_layer() {
                (_, Some(next_run)) => run = next_run,
                (result, None) => {
                    break (sender, result.fragment.expect("a later layer exists").1);
                }
            }
        }
    };
    let (fragments, layer_microseconds) =
        time_per_item(packet_count * secrets.len() * SENDERS.len(), || {
            SENDERS.map(compute_last_fragment)
        });
    let decode = |(index, &summary)| {
        let shards =
            fragments.each_ref().map(|(sender, item)| (*sender, Bytes::clone(&item.shards[index])));
        Some(
            decode_chunk(ErasureCode::for_step(layout, secrets.len()), summary, &shards)?
                .0
                .bytes()
                .clone(),
        )
    };
    let (chunks, decode_microseconds) = time_per_item(packet_count, || {
        fragments[0].1.header.0.iter().enumerate().map(decode).collect::<Option<Vec<_>>>()
    });
    let step = chunks.context("three right fragments did not decode")?.concat();
    Ok((step, layer_microseconds, decode_microseconds))
}

fn generate_group_keys(
    rng: &mut impl CryptoRng,
    layout: LayerLayout,
    group: u8,
) -> (Vec<LayerSecret>, EnvelopeKeys) {
    let SealContext { network, cascade, epoch } = CONTEXT;
    let context = LayerContext { network, cascade, group, epoch };
    let secrets: Vec<_> = (0..layout.layer_count())
        .map(|layer| LayerSeed::generate(rng).derive_secret(&context, layout, layer))
        .collect();
    let layers = secrets.iter().map(LayerSecret::get_public).collect();
    (secrets, EnvelopeKeys { context, layers })
}

fn peel_batch(
    secrets: &[LayerSecret],
    input: &[Bytes],
    exit_ranges: Option<SelectorRanges>,
) -> Vec<Bytes> {
    let chunks = peel_layers(secrets, input, exit_ranges, CHUNK_PACKET_COUNT);
    chunks.iter().map(|chunk| chunk.bytes().clone()).collect()
}

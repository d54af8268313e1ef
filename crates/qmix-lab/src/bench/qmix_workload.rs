//! One batch of full-length tips through a cascade of three groups of seven members.

use anyhow::{Result, ensure};
use bytes::Bytes;
use qmix_crypto::*;
use qmix_protocol::blob::CHUNK_PACKET_COUNT;
use rand::{CryptoRng, Rng};
use serde::Serialize;

use super::peel::time_per_item;

/// A typical number of consecutive layers that a member peels in one call.
pub(super) const RUN_LAYER_COUNT: usize = 7;
const FAULT_COUNT: usize = 2;
const GROUP_COUNT: u8 = 3;
const CONTEXT: SealContext = SealContext { network: Digest([0; 32]), cascade: 0, epoch: 0 };

/// Times in microseconds per packet.
#[derive(Serialize)]
pub(super) struct QmixTimes {
    /// The entry group's first layer alone: peel, sort and digest of the longest packets.
    pub(super) qmix_microseconds: f64,
    /// One layer of the entry group's first `RUN_LAYER_COUNT`, peeled in one call.
    pub(super) run_layer_microseconds: f64,
    /// All three envelopes around a sealed tip.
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

    let (packets, wrap_microseconds) =
        time_per_item(packet_count, || wrap_packets(rng, &envelopes, &entries));
    let input = Peeled {
        chunks: packets
            .chunks(CHUNK_PACKET_COUNT)
            .map(|chunk| Chunk::new(chunk.concat().into()))
            .collect(),
        packet_length: layout.get_packet_length(GROUP_COUNT.into()),
    };
    let (first_run, later_layers) = secrets[0].split_at(RUN_LAYER_COUNT);
    let (run_output, run_layer_microseconds) =
        time_per_item(packet_count * RUN_LAYER_COUNT, || peel_batch(first_run, &input));
    let (layer_output, qmix_microseconds) =
        time_per_item(packet_count, || peel_batch(&first_run[..1], &input));
    ensure!(
        peel_batch(&first_run[1..], &layer_output) == run_output,
        "peeling {RUN_LAYER_COUNT} layers in one call and in two calls gave different outputs"
    );

    let entry_output = peel_batch(later_layers, &run_output);
    let exit_output =
        secrets[1..].iter().fold(entry_output, |batch, group| peel_batch(group, &batch));
    let bucket = list_chunk_bytes(&exit_output).concat();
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
        wrap_microseconds,
        open_microseconds,
    })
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

fn peel_batch(secrets: &[LayerSecret], input: &Peeled) -> Peeled {
    peel_layers(secrets, &list_chunk_bytes(input), input.packet_length, CHUNK_PACKET_COUNT)
}

fn list_chunk_bytes(batch: &Peeled) -> Vec<Bytes> {
    batch.chunks.iter().map(|chunk| chunk.bytes().clone()).collect()
}

//! The size limit on chunks, which a download buffers before it can verify them.

use qmix_crypto::{Chunk, LayerLayout};
use qmix_protocol::BatchNumber;
use qmix_protocol::blob::CHUNK_PACKET_COUNT;
use qmix_protocol::context::encode;
use qmix_protocol::filter::ReplayFilter;
use qmix_protocol::transfer::{Message, ObjectId, ObjectKind};

fn decode_chunk_message(length: usize) -> std::io::Result<Message> {
    let object = ObjectId { batch: BatchNumber(1), kind: ObjectKind::Hashes };
    let chunk = Chunk::new(vec![0; length].into());
    borsh::from_slice(&encode(&Message::Chunk { object, index: 0, chunk }))
}

#[test]
fn largest_honest_chunks_decode() {
    let packet_length = LayerLayout::new(2).unwrap().get_packet_length(8);
    decode_chunk_message(CHUNK_PACKET_COUNT * packet_length).unwrap();
    let packets: Vec<u8> = (0..20_000u32).flat_map(u32::to_le_bytes).collect();
    let hashes = ReplayFilter::default().filter_batch(BatchNumber(1), &[packets.into()], 4).hashes;
    assert!(hashes.chunks.len() > 1);
    decode_chunk_message(hashes.chunks[0].bytes().len()).unwrap();
}

#[test]
fn oversized_chunk_is_rejected() {
    let error = decode_chunk_message(512 << 10).unwrap_err();
    assert!(error.to_string().contains("the chunk has 524288 bytes"), "{error}");
}

//! The replay filter drops exactly the repeated packets.

use bytes::Bytes;
use qmix_crypto::hash_packet;
use qmix_crypto::packet::hash_element;
use qmix_protocol::blob::{Blob, BlobId, Manifest};
use qmix_protocol::driver::BlobReader;
use qmix_protocol::filter::{
    EpochHashes, Lookup, OpenEpoch, ReplayFilter, read_archive_chunk, search_archive,
};
use qmix_protocol::{BatchNumber, Epoch};

const PACKET_LENGTH: usize = 4;

fn encode_packets(packets: impl IntoIterator<Item = u32>) -> Bytes {
    packets.into_iter().flat_map(u32::to_be_bytes).collect()
}

fn filter_packets(filter: &ReplayFilter, batch: u64, input: &[Bytes]) -> Vec<u32> {
    let mut packets =
        filter.filter_batch(BatchNumber(batch), input, PACKET_LENGTH, hash_packet).packets;
    packets.sort();
    packets.concat().as_chunks().0.iter().copied().map(u32::from_be_bytes).collect()
}

#[test]
fn keeps_one_copy_within_a_batch_and_none_from_earlier_batches() {
    let filter = ReplayFilter::default();
    let input = [encode_packets([1, 2, 1]), encode_packets([3, 2])];
    assert_eq!(filter_packets(&filter, 1, &input), [1, 2, 3]);
    assert_eq!(filter_packets(&filter, 2, &[encode_packets([4, 3, 5, 1])]), [4, 5]);
}

#[test]
fn lowest_packet_of_one_element_stays_in_any_order() {
    let [low, high] = [0, 1].map(|body| Bytes::from([&[7; 32][..], &[body]].concat()));
    for input in [[low.clone(), high.clone()], [high, low.clone()]] {
        let filtered =
            ReplayFilter::default().filter_batch(BatchNumber(1), &input, 33, hash_element);
        assert_eq!(filtered.packets, std::slice::from_ref(&low));
    }
}

#[test]
fn copies_of_a_packet_share_it_and_a_replay_is_a_whole_duplicate() {
    let filter = ReplayFilter::default();
    filter_packets(&filter, 1, &[encode_packets([1])]);
    filter_packets(&filter, 2, &[encode_packets([2, 3, 1]), encode_packets([2])]);
    assert_eq!(filter.list_duplicate_fractions(BatchNumber(1)), [0.0; 0]);
    assert_eq!(filter.list_duplicate_fractions(BatchNumber(2)), [0.5, 0.0, 1.0, 0.5]);
}

#[test]
fn filtering_a_batch_again_ignores_its_own_and_later_hashes() {
    let filter = ReplayFilter::default();
    filter_packets(&filter, 1, &[encode_packets([1, 2])]);
    filter_packets(&filter, 2, &[encode_packets([3])]);
    assert_eq!(filter_packets(&filter, 1, &[encode_packets([1, 2, 3])]), [1, 2, 3]);
}

/// With this many packets, some pairs of hashes share the 4 bytes that the index holds.
#[test]
fn has_no_false_positives() {
    let filter = ReplayFilter::default();
    filter_packets(&filter, 1, &[encode_packets(0..300_000)]);
    let kept = filter_packets(&filter, 2, &[encode_packets(200_000..600_000)]);
    assert!(kept.into_iter().eq(300_000..600_000));
}

#[test]
fn a_packet_is_excluded_only_from_a_closed_and_complete_epoch() {
    let filter = ReplayFilter::default();
    filter_packets(&filter, 1, &[encode_packets([1])]);
    let find = |last_batch: Option<u64>, packet: u32| {
        let open = OpenEpoch {
            first_batch: BatchNumber(1),
            last_batch: last_batch.map(BatchNumber),
            first_missing_batch: BatchNumber(2),
            filter: filter.clone(),
        };
        let hashes = EpochHashes { open: [(Epoch(0), open)].into(), ..EpochHashes::default() };
        hashes.find(Epoch(0), &hash_packet(&packet.to_be_bytes()))
    };
    assert_eq!(find(None, 1), Lookup::Included);
    assert_eq!(find(None, 2), Lookup::Pending);
    assert_eq!(find(Some(2), 2), Lookup::Pending);
    assert_eq!(find(Some(1), 2), Lookup::Excluded);
}

struct MemoryReader(Blob);

impl BlobReader for MemoryReader {
    fn get_blob_length(&self, _: BlobId) -> std::io::Result<u64> {
        Ok(self.0.byte_count() as u64)
    }

    fn read_manifest(&self, _: BlobId) -> std::io::Result<Manifest> {
        Ok(self.0.get_manifest())
    }

    fn read_blob(&self, _: BlobId, offset: u64, buffer: &mut [u8]) -> std::io::Result<()> {
        buffer.copy_from_slice(&self.0.to_slices().concat()[offset as usize..][..buffer.len()]);
        Ok(())
    }
}

#[test]
fn the_archive_holds_exactly_the_packets_of_all_batches() {
    let filter = ReplayFilter::default();
    filter_packets(&filter, 1, &[encode_packets(0..100)]);
    filter_packets(&filter, 2, &[encode_packets(50..200)]);
    let reader = MemoryReader(filter.build_archive());
    for packet in 0..300u32 {
        let hash = hash_packet(&packet.to_be_bytes());
        assert_eq!(search_archive(&reader, Epoch(0), &hash).unwrap(), packet < 200);
    }
}

/// Serves sorted hashes, and counts the reads that leave the previous read's chunk.
struct CountingReader {
    hashes: Vec<[u8; 32]>,
    chunk_indexes: std::cell::RefCell<Vec<u64>>,
}

impl BlobReader for CountingReader {
    fn get_blob_length(&self, _: BlobId) -> std::io::Result<u64> {
        Ok(32 * self.hashes.len() as u64)
    }

    fn read_manifest(&self, _: BlobId) -> std::io::Result<Manifest> {
        Err(std::io::ErrorKind::Unsupported.into())
    }

    fn read_blob(&self, _: BlobId, offset: u64, buffer: &mut [u8]) -> std::io::Result<()> {
        buffer.copy_from_slice(&self.hashes[offset as usize / 32]);
        self.chunk_indexes.borrow_mut().push(offset / (32 * 8192));
        self.chunk_indexes.borrow_mut().dedup();
        Ok(())
    }
}

#[test]
fn search_reads_few_chunks_of_uniform_hashes_and_finds_skewed_ones() {
    // Sources can choose the first bytes of their hashes by trial.
    for (first_byte_mask, max_mean_chunk_count) in [(0xff, 3), (0, 10)] {
        let compute_hash = |index: u32| {
            let mut hash = qmix_crypto::hash_bytes("test", &index.to_be_bytes());
            hash.0[0] &= first_byte_mask;
            hash
        };
        let mut hashes = Vec::from_iter((0..300_000).map(|index| compute_hash(index).0));
        hashes.sort_unstable();
        let (reader, mut chunk_count) =
            (CountingReader { hashes, chunk_indexes: <_>::default() }, 0);
        for index in 299_500..300_500 {
            let is_found = search_archive(&reader, Epoch(0), &compute_hash(index)).unwrap();
            assert_eq!(is_found, index < 300_000);
            chunk_count += reader.chunk_indexes.take().len();
        }
        assert!(chunk_count <= 1000 * max_mean_chunk_count, "1,000 searches read {chunk_count}");
    }
}

#[test]
fn chunks_that_are_read_from_an_archive_match_its_manifest() {
    let filter = ReplayFilter::default();
    filter_packets(&filter, 1, &[encode_packets(0..20_000)]);
    let reader = MemoryReader(filter.build_archive());
    let chunks = (0..3).map(|index| read_archive_chunk(&reader, Epoch(0), index).unwrap());
    assert_eq!(Blob { chunks: chunks.collect() }.get_manifest(), reader.0.get_manifest());
}

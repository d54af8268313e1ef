//! The exact replay filter: the hash of every element that an epoch's batches contained.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::sync::{Arc, RwLock};

use bytes::Bytes;
use hashbrown::HashTable;
use qmix_crypto::{Chunk, Digest};
use rayon::prelude::*;

use crate::blob::{Blob, BlobId};
use crate::ids::{BatchNumber, Epoch};
use crate::job::BlobReader;

const HASH_BYTES: usize = 32;
const HASH_CHUNK_BYTES: usize = 8192 * HASH_BYTES;
const LOCK_INVARIANT: &str = "no code panics while holding the filter lock";

type Hash = [u8; HASH_BYTES];

/// What a member knows about a packet in an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lookup {
    Included,
    /// The epoch is closed, the member has all its hashes, and the packet is not among them.
    Excluded,
    Pending,
    /// The epoch's hashes are on disk: call [`search_archive`].
    Archived,
    Unknown,
}

/// The packets of one batch that passed the filter.
#[derive(Debug)]
pub struct FilteredBatch {
    /// In the order of their hashes.
    pub packets: Vec<Bytes>,
    /// For each of `packets`, the number of packets after it in the input.
    pub reverse_indexes: Vec<usize>,
    /// Their hashes, sorted.
    pub hashes: Blob,
}

impl FilteredBatch {
    pub fn iter_hashes(&self) -> impl Iterator<Item = &[u8; HASH_BYTES]> {
        iter_hashes(&self.hashes)
    }
}

/// The hash lists of one epoch. Jobs and the member share it.
#[derive(Clone, Debug, Default)]
pub struct ReplayFilter(Arc<RwLock<HashLists>>);

#[derive(Debug, Default)]
struct HashLists {
    lists: Vec<(BatchNumber, Blob)>,
    /// Maps the first 4 bytes of each hash to an index in `lists`; the list has the whole hash.
    index: HashTable<(u32, u32)>,
    hasher: RandomState,
    /// Of the batch that was filtered last.
    duplicate_fractions: Option<(BatchNumber, Vec<f64>)>,
}

impl HashLists {
    fn contains(&self, hash: &Hash, below: BatchNumber) -> bool {
        let prefix = get_prefix(hash);
        let is_match = |&(entry_prefix, list_index): &(u32, u32)| {
            entry_prefix == prefix && {
                let (batch, list) = &self.lists[list_index as usize];
                *batch < below && search_list(list, hash)
            }
        };
        self.index.find(self.hasher.hash_one(prefix), is_match).is_some()
    }
}

fn get_prefix(hash: &Hash) -> u32 {
    u32::from_be_bytes([hash[0], hash[1], hash[2], hash[3]])
}

fn iter_hashes(list: &Blob) -> impl Iterator<Item = &Hash> {
    list.chunks.iter().flat_map(|chunk| chunk.bytes().as_chunks().0)
}

fn search_list(list: &Blob, hash: &Hash) -> bool {
    let mut chunks = list.chunks.iter().map(|chunk| chunk.bytes().as_chunks::<HASH_BYTES>().0);
    chunks.find(|hashes| hashes.last() >= Some(hash)).is_some_and(|h| h.binary_search(hash).is_ok())
}

fn build_list(sorted_hashes: Vec<Hash>) -> Blob {
    Blob::split(sorted_hashes.into_flattened().into(), HASH_CHUNK_BYTES)
}

/// The copies of a packet that passed the filter share it equally.
fn compute_duplicate_fractions(input_hashes: &[Hash], sorted_output_hashes: &[Hash]) -> Vec<f64> {
    let indexes: Vec<_> =
        input_hashes.iter().map(|hash| sorted_output_hashes.binary_search(hash).ok()).collect();
    let mut copy_counts = vec![0.0; sorted_output_hashes.len()];
    indexes.iter().flatten().for_each(|&index| copy_counts[index] += 1.0);
    indexes.iter().map(|index| index.map_or(1.0, |index| 1.0 - 1.0 / copy_counts[index])).collect()
}

impl ReplayFilter {
    /// Adds the hash list of `batch`, unless it is present.
    pub fn insert(&self, batch: BatchNumber, list: Blob) {
        let HashLists { lists, index, hasher, .. } = &mut *self.0.write().expect(LOCK_INVARIANT);
        if lists.iter().any(|(number, _)| *number == batch) {
            return;
        }
        for prefix in iter_hashes(&list).map(get_prefix) {
            let entry = (prefix, lists.len() as u32);
            index.insert_unique(hasher.hash_one(prefix), entry, |entry| hasher.hash_one(entry.0));
        }
        lists.push((batch, list));
    }

    /// Keeps the lowest packet of `input` for each hash that no earlier batch contained, and adds the
    /// result to the filter. The filter must hold every earlier batch of the epoch.
    pub fn filter_batch(
        &self,
        batch: BatchNumber,
        input: &[Bytes],
        packet_length: usize,
        compute_hash: fn(&[u8]) -> Digest,
    ) -> FilteredBatch {
        let packets = (input.iter())
            .flat_map(|bytes| bytes.chunks_exact(packet_length).map(|item| bytes.slice_ref(item)));
        let packets = packets.collect::<Vec<_>>().into_par_iter().with_min_len(4096);
        let reverse_indexes = (0..packets.len()).into_par_iter().rev();
        let mut entries: Vec<_> = (packets.zip(reverse_indexes))
            .map(|(packet, reverse_index)| (compute_hash(&packet).0, packet, reverse_index))
            .collect();
        let input_hashes: Vec<_> = entries.iter().map(|entry| entry.0).collect();
        entries.sort_unstable();
        entries.dedup_by_key(|entry| entry.0);
        let lists = self.0.read().expect(LOCK_INVARIANT);
        entries.retain(|(hash, ..)| !lists.contains(hash, batch));
        drop(lists);

        let (hashes, packets, reverse_indexes): (Vec<_>, _, _) = entries.into_iter().collect();
        let fractions = compute_duplicate_fractions(&input_hashes, &hashes);
        self.0.write().expect(LOCK_INVARIANT).duplicate_fractions = Some((batch, fractions));
        let hashes = build_list(hashes);
        self.insert(batch, hashes.clone());
        FilteredBatch { packets, reverse_indexes, hashes }
    }

    /// Returns, for each input packet of `batch`, the fraction of its copies that the filter dropped.
    /// The list is empty unless `batch` was filtered last.
    pub fn list_duplicate_fractions(&self, batch: BatchNumber) -> Vec<f64> {
        let fractions = &self.0.read().expect(LOCK_INVARIANT).duplicate_fractions;
        fractions.clone().filter(|item| item.0 == batch).unwrap_or_default().1
    }

    /// Merges all lists into one sorted blob, for [`search_archive`].
    pub fn build_archive(&self) -> Blob {
        let lists = self.0.read().expect(LOCK_INVARIANT).lists.clone();
        let byte_count: usize = lists.iter().map(|(_, list)| list.byte_count()).sum();
        let mut hashes = Vec::with_capacity(byte_count / HASH_BYTES);
        hashes.extend(lists.iter().flat_map(|(_, list)| iter_hashes(list)));
        hashes.sort_unstable();
        build_list(hashes)
    }
}

/// Returns whether the archived hashes of `epoch` contain `packet_hash`.
///
/// `reader` verifies a whole chunk for each probe. Hashes are uniform, so the search starts at the
/// expected position and half a chunk from there. It then bisects, which bounds it for any hashes.
pub fn search_archive(
    reader: &dyn BlobReader,
    epoch: Epoch,
    packet_hash: &Digest,
) -> io::Result<bool> {
    let id = BlobId::EpochHashes { epoch };
    let (mut low, mut high) = (0, reader.get_blob_length(id)? / HASH_BYTES as u64);
    let expected_index = ((u128::from(get_prefix(&packet_hash.0)) * u128::from(high)) >> 32) as u64;
    let margin = (HASH_CHUNK_BYTES / HASH_BYTES / 2) as u64;
    let mut guesses =
        [expected_index, expected_index + margin, expected_index.saturating_sub(margin)]
            .into_iter();
    while low < high {
        let middle =
            guesses.find(|guess| (low..high).contains(guess)).unwrap_or(low.midpoint(high));
        let mut hash = Hash::default();
        reader.read_blob(id, middle * HASH_BYTES as u64, &mut hash)?;
        match hash.cmp(&packet_hash.0) {
            std::cmp::Ordering::Equal => return Ok(true),
            std::cmp::Ordering::Less => low = middle + 1,
            std::cmp::Ordering::Greater => high = middle,
        }
    }
    Ok(false)
}

/// Returns the chunk at `index` of the archived hashes of `epoch`.
pub fn read_archive_chunk(reader: &dyn BlobReader, epoch: Epoch, index: u32) -> io::Result<Chunk> {
    let (id, chunk_bytes) = (BlobId::EpochHashes { epoch }, HASH_CHUNK_BYTES as u64);
    let offset = u64::from(index) * chunk_bytes;
    let length = reader.get_blob_length(id)?.saturating_sub(offset).min(chunk_bytes);
    let mut bytes = vec![0; length as usize];
    reader.read_blob(id, offset, &mut bytes)?;
    Ok(Chunk::new(bytes.into()))
}

/// An epoch whose hashes are in memory.
#[derive(Debug)]
pub struct OpenEpoch {
    pub first_batch: BatchNumber,
    pub last_batch: Option<BatchNumber>,
    /// `filter` holds every batch of the epoch below this one.
    pub first_missing_batch: BatchNumber,
    pub filter: ReplayFilter,
}

impl OpenEpoch {
    pub fn get_last_filtered_batch(&self) -> Option<BatchNumber> {
        self.first_missing_batch.previous().filter(|&batch| batch >= self.first_batch)
    }

    pub fn is_complete(&self) -> bool {
        self.last_batch.is_some_and(|last_batch| self.first_missing_batch > last_batch)
    }
}

/// The packet hashes that a member holds, by epoch.
#[derive(Debug, Default)]
pub struct EpochHashes {
    pub open: BTreeMap<Epoch, OpenEpoch>,
    pub archived: BTreeSet<Epoch>,
    /// The archives whose last read failed. They stay on the disk until a copy replaces them.
    pub unreadable: BTreeSet<Epoch>,
    /// The epochs whose archives too few members hold for a download.
    pub lost: BTreeSet<Epoch>,
    /// All earlier epochs have expired.
    pub first_retained_epoch: Epoch,
}

impl EpochHashes {
    /// Iterates, newest first, over the retained epochs below `upper_bound` whose last batch is retired
    /// and whose hashes are neither all in memory nor archived.
    pub fn iter_missing_epochs(
        &self,
        upper_bound: Epoch,
        retired_batch: BatchNumber,
    ) -> impl Iterator<Item = Epoch> {
        let newest = self.open.keys().next_back().copied().unwrap_or_default();
        let is_missing = move |open: &OpenEpoch| {
            open.last_batch.is_some_and(|batch| batch <= retired_batch) && !open.is_complete()
        };
        (self.first_retained_epoch.0..newest.min(upper_bound).0).rev().map(Epoch).filter(
            move |epoch| {
                !self.archived.contains(epoch) && self.open.get(epoch).is_none_or(is_missing)
            },
        )
    }

    /// Returns whether `epoch` is closed, and the member has no file or list of it.
    pub fn is_absent(&self, epoch: Epoch) -> bool {
        self.open.first_key_value().is_some_and(|(&oldest, _)| epoch < oldest)
            && !self.archived.contains(&epoch)
            && !self.unreadable.contains(&epoch)
    }

    /// Records the result of reading an archive, unless it has expired meanwhile.
    pub fn set_readable(&mut self, epoch: Epoch, is_readable: bool) {
        if self.archived.remove(&epoch) | self.unreadable.remove(&epoch) {
            if is_readable { &mut self.archived } else { &mut self.unreadable }.insert(epoch);
        }
    }

    pub fn find(&self, epoch: Epoch, packet_hash: &Digest) -> Lookup {
        let Some(open) = self.open.get(&epoch) else {
            return if self.archived.contains(&epoch) {
                Lookup::Archived
            } else if epoch < self.first_retained_epoch || self.lost.contains(&epoch) {
                Lookup::Unknown
            } else {
                Lookup::Pending
            };
        };
        let lists = open.filter.0.read().expect(LOCK_INVARIANT);
        if lists.contains(&packet_hash.0, BatchNumber(u64::MAX)) {
            Lookup::Included
        } else if open.is_complete() {
            Lookup::Excluded
        } else {
            Lookup::Pending
        }
    }
}

//! Collects the fragments of one object, and decodes those under a header that f+1 senders attest.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use qmix_crypto::{Chunk, LayerLayout, get_min_task_length};
use rayon::prelude::*;

use super::{Header, ObjectId};
use crate::blob::Blob;
use crate::fragment::{ErasureCode, decode_chunk};
use crate::ids::{MemberIndex, MemberSet};
use crate::job::DecodingResult;

/// The memory that a stored shard takes beyond its bytes.
const SHARD_OVERHEAD_BYTES: usize = 128;
/// A thread decodes this many chunks in sequence, so that it finds each faulty sender once.
const CHUNKS_PER_TASK: usize = 8;

/// What one sender has sent.
#[derive(Debug, Default)]
struct Slot {
    header: Option<Header>,
    shards: BTreeMap<u32, Bytes>,
    shard_byte_count: usize,
    /// Each new shard or header can cost a decoding, so the sender may replace only what it was
    /// asked for again.
    replaceable_shards: BTreeSet<u32>,
    is_header_replaceable: bool,
    /// Its shards were dropped as junk since it was last asked.
    is_cleared: bool,
    /// The sender has sent a wrong shard, and is ignored until it is asked again.
    is_refuted: bool,
}

/// The progress under one attested header.
#[derive(Debug)]
struct Decoding {
    header: Header,
    senders: MemberSet,
    chunks: Vec<Option<Chunk>>,
    /// The chunks that got no new shard since a job tried them.
    tried: BTreeSet<u32>,
    is_running: bool,
    is_delivered: bool,
}

impl Decoding {
    fn iter_undecoded(&self) -> impl Iterator<Item = u32> {
        (0..).zip(&self.chunks).filter(|(_, chunk)| chunk.is_none()).map(|(index, _)| index)
    }
}

/// The shards of the undecoded chunks, for a job.
pub struct DecodingTask {
    code: ErasureCode,
    header: Header,
    shards: Vec<(u32, Vec<(MemberIndex, Bytes)>)>,
}

impl DecodingTask {
    pub fn count_bytes(&self) -> usize {
        self.shards.iter().map(|(index, _)| self.header.0[*index as usize].length as usize).sum()
    }

    pub fn decode_chunks(mut self) -> DecodingResult {
        let (code, header) = (self.code, &self.header);
        let create_result = || DecodingResult {
            header: header.clone(),
            chunks: Vec::new(),
            skipped: Vec::new(),
            faulty_senders: MemberSet::EMPTY,
        };
        let chunk_length = header.0.first().map_or(0, |chunk| chunk.length as usize);
        let min_length = get_min_task_length(CHUNKS_PER_TASK * chunk_length);
        let tasks = self.shards.par_chunks_mut(CHUNKS_PER_TASK).with_min_len(min_length);
        let results = tasks.map(|task| {
            let mut result = create_result();
            for (index, shards) in task {
                // After a failure the object needs another sender anyway.
                if matches!(result.chunks.last(), Some((_, None))) {
                    result.skipped.push(*index);
                    continue;
                }
                shards.retain(|(sender, _)| !result.faulty_senders.contains(*sender));
                let (chunk, faulty_senders) =
                    decode_chunk(code, header.0[*index as usize], shards).unzip();
                result.faulty_senders =
                    result.faulty_senders.union(faulty_senders.unwrap_or_default());
                result.chunks.push((*index, chunk));
            }
            result
        });
        results.reduce(create_result, |mut result, other| {
            result.chunks.extend(other.chunks);
            result.skipped.extend(other.skipped);
            result.faulty_senders = result.faulty_senders.union(other.faulty_senders);
            result
        })
    }
}

#[derive(Debug)]
pub struct Assembly {
    layout: LayerLayout,
    code: ErasureCode,
    slots: BTreeMap<MemberIndex, Slot>,
    /// Only a forked lane block gives two: honest members may hold either fork.
    decodings: Vec<Decoding>,
    /// The bytes of a fragment that is a whole copy of the object.
    reserved_bytes: usize,
    has_new_data: bool,
}

impl Assembly {
    pub fn new(layout: LayerLayout, object: ObjectId) -> Self {
        Self {
            layout,
            code: ErasureCode::for_object(layout, object),
            slots: BTreeMap::new(),
            decodings: Vec::new(),
            reserved_bytes: 0,
            has_new_data: false,
        }
    }

    /// Reserves memory for each sender's fragment of an object of `object_byte_count`.
    pub fn reserve_bytes(&mut self, object_byte_count: usize) {
        // A quarter more covers the header, padding and bookkeeping.
        self.reserved_bytes = self.reserved_bytes.max(object_byte_count * 5 / 4);
    }

    /// Returns by how much the messages of `sender`, with `added_bytes`, exceed its reservation.
    pub fn count_unreserved_bytes(&self, sender: MemberIndex, added_bytes: usize) -> usize {
        let stored_bytes = self.slots.get(&sender).map_or(0, |slot| {
            slot.shard_byte_count + slot.header.as_ref().map_or(0, Header::count_own_bytes)
        });
        (stored_bytes + added_bytes)
            .saturating_sub(self.reserved_bytes / self.code.get_required_count(sender))
    }

    pub fn drop_unreserved_shards(&mut self, sender: MemberIndex) {
        if self.count_unreserved_bytes(sender, 0) > 0
            && let Some(slot) = self.slots.get_mut(&sender)
        {
            slot.shards.clear();
            slot.shard_byte_count = 0;
        }
    }

    /// Makes room for `added_bytes` of a `sender` whose header is attested. An honest fragment fits its
    /// reservation, so what prevents that is junk from before the sender became honest again.
    pub fn drop_junk_shards(&mut self, sender: MemberIndex, added_bytes: usize) {
        let decoding = self.decodings.iter().find(|item| item.senders.contains(sender));
        let Some(chunk_count) = decoding.map(|decoding| decoding.header.0.len()) else { return };
        let Some(slot) = self.slots.get_mut(&sender) else { return };
        for bytes in slot.shards.split_off(&(chunk_count as u32)).into_values() {
            slot.shard_byte_count -= bytes.len() + SHARD_OVERHEAD_BYTES;
        }
        if self.count_unreserved_bytes(sender, added_bytes) > 0
            && let Some(slot) = self.slots.get_mut(&sender)
            && !std::mem::replace(&mut slot.is_cleared, true)
        {
            slot.shards.clear();
            slot.shard_byte_count = 0;
        }
    }

    /// Returns whether f+1 senders attest an object that is not decoded yet.
    pub fn has_pending_header(&self) -> bool {
        self.decodings.iter().any(|decoding| !decoding.is_delivered)
    }

    pub fn has_delivered(&self) -> bool {
        self.decodings.iter().any(|decoding| decoding.is_delivered)
    }

    /// Returns the senders of headers that fewer than f+1 attest.
    pub fn get_conflicting_senders(&self) -> MemberSet {
        let is_attested = |sender| self.decodings.iter().any(|item| item.senders.contains(sender));
        let senders = self.slots.iter().filter(|(_, slot)| slot.header.is_some());
        senders.map(|(&sender, _)| sender).filter(|&sender| !is_attested(sender)).collect()
    }

    fn withdraw_attestation(&mut self, sender: MemberIndex) {
        self.decodings.iter_mut().for_each(|decoding| decoding.senders.remove(sender));
        self.decodings.retain(|decoding| decoding.senders.len() > self.layout.fault_count());
    }

    pub fn insert_header(&mut self, sender: MemberIndex, header: Header) {
        let slot = self.slots.entry(sender).or_default();
        match &slot.header {
            None => slot.header = Some(header.clone()),
            Some(previous) if *previous != header && slot.is_header_replaceable => {
                *slot = Slot { header: Some(header.clone()), ..Slot::default() };
                self.withdraw_attestation(sender);
            }
            Some(_) => return,
        }
        self.has_new_data = true;
        let equal = self.slots.iter().filter(|(_, slot)| slot.header.as_ref() == Some(&header));
        let senders: MemberSet = equal.map(|(&sender, _)| sender).collect();
        if let Some(decoding) = self.decodings.iter_mut().find(|item| item.header == header) {
            decoding.senders = senders;
            decoding.tried.retain(|index| !self.slots[&sender].shards.contains_key(index));
        } else if senders.len() > self.layout.fault_count() {
            self.reserve_bytes(header.0.iter().map(|chunk| chunk.length as usize).sum());
            self.decodings.push(Decoding {
                chunks: vec![None; header.0.len()],
                header,
                senders,
                tried: BTreeSet::new(),
                is_running: false,
                is_delivered: false,
            });
        }
    }

    pub fn insert_shard(&mut self, sender: MemberIndex, index: u32, bytes: Bytes) {
        let slot = self.slots.entry(sender).or_default();
        let is_new = (slot.shards.get(&index))
            .is_none_or(|previous| slot.replaceable_shards.remove(&index) && *previous != bytes);
        if is_new && !slot.is_refuted {
            slot.shard_byte_count += bytes.len() + SHARD_OVERHEAD_BYTES;
            if let Some(previous) = slot.shards.insert(index, bytes) {
                slot.shard_byte_count -= previous.len() + SHARD_OVERHEAD_BYTES;
            }
            for decoding in self.decodings.iter_mut().filter(|item| item.senders.contains(sender)) {
                decoding.tried.remove(&index);
            }
            self.has_new_data = true;
        }
    }

    /// Lets `sender` replace what may be wrong, and returns the chunks that it need not send.
    pub fn prepare_request(&mut self, sender: MemberIndex) -> Vec<u32> {
        // The object is still missing, so its owner has rejected or dropped what was delivered.
        if self.decodings.iter().any(|item| item.is_delivered && item.senders.contains(sender)) {
            let delivered = self.decodings.extract_if(.., |item| item.is_delivered);
            for decoding in delivered {
                self.slots.retain(|&member, _| !decoding.senders.contains(member));
            }
        }
        let slot = self.slots.entry(sender).or_default();
        (slot.is_header_replaceable, slot.is_refuted, slot.is_cleared) = (true, false, false);
        let mut received: BTreeSet<u32> = slot.shards.keys().copied().collect();
        if let Some(decoding) = self.decodings.iter().find(|item| item.senders.contains(sender))
            && !decoding.is_running
        {
            let failed = decoding.iter_undecoded().filter(|index| decoding.tried.contains(index));
            slot.replaceable_shards = failed.collect();
            received = &received - &slot.replaceable_shards;
        }
        received.into_iter().collect()
    }

    /// Returns a task for each header under which every undecoded chunk has enough untried shards.
    pub fn take_tasks(&mut self) -> Vec<DecodingTask> {
        let mut tasks = Vec::new();
        if !std::mem::take(&mut self.has_new_data) {
            return tasks;
        }
        for decoding in &mut self.decodings {
            let iter_shards = |index: u32| {
                let slots = self.slots.iter().filter(|item| decoding.senders.contains(*item.0));
                slots.filter_map(move |(&sender, slot)| Some((sender, slot.shards.get(&index)?)))
            };
            let is_ready = |index| {
                let mut shards = (1..).zip(iter_shards(index));
                !decoding.tried.contains(&index)
                    && shards
                        .any(|(count, (sender, _))| count >= self.code.get_required_count(sender))
            };
            if !decoding.is_running
                && !decoding.is_delivered
                && decoding.iter_undecoded().all(is_ready)
            {
                let copy_shards = |index| {
                    let shards = iter_shards(index).map(|(sender, bytes)| (sender, bytes.clone()));
                    (index, shards.collect())
                };
                let shards: Vec<_> = decoding.iter_undecoded().map(copy_shards).collect();
                decoding.tried.extend(shards.iter().map(|(index, _)| index));
                decoding.is_running = true;
                let header = decoding.header.clone();
                tasks.push(DecodingTask { code: self.code, header, shards });
            }
        }
        tasks
    }

    /// Returns the blob if `result` completes it.
    pub fn handle_result(&mut self, result: DecodingResult) -> Option<Blob> {
        let mut decodings = self.decodings.iter_mut();
        let decoding = decodings.find(|item| item.header == result.header && !item.is_delivered)?;
        for (_, slot) in
            self.slots.iter_mut().filter(|item| result.faulty_senders.contains(*item.0))
        {
            *slot = Slot { header: slot.header.take(), is_refuted: true, ..Slot::default() };
        }
        for (index, chunk) in result.chunks.into_iter().filter(|(_, chunk)| chunk.is_some()) {
            decoding.chunks[index as usize] = chunk;
        }
        for index in &result.skipped {
            decoding.tried.remove(index);
        }
        (decoding.is_running, self.has_new_data) = (false, true);
        decoding.is_delivered = decoding.chunks.iter().all(Option::is_some);
        decoding
            .is_delivered
            .then(|| Blob { chunks: decoding.chunks.drain(..).flatten().collect() })
    }
}

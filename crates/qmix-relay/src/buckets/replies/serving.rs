//! Rate limits on the reply files that a member sends, which leave its uplink to the tips.
//!
//! Each kind of request has its own queue, so that a flood of one kind stops no other. Each address
//! prefix has at most one request in a clients' queue, so that a flood takes only its prefixes' share.

use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use qmix_crypto::Signature;
use qmix_protocol::committee::Statement;
use qmix_protocol::replies::{MAX_DOWNLOAD_REPLY_COUNT, REPLY_BYTES, ReplyFile};
use qmix_protocol::{CascadeId, Epoch, MemberIndex};
use tokio::sync::{Mutex, MutexGuard};

use super::Replies;
use crate::buckets::BucketStore;
use crate::net::eviction::extract_prefix;
use crate::runtime::byte_rate_limit::ByteRateLimit;

/// A response has one file, or else at most about this size.
const TARGET_RESPONSE_BYTES: usize = 1 << 20;
/// The length of each part of a large file but the last.
pub(super) const PART_REPLY_COUNT: usize = TARGET_RESPONSE_BYTES / REPLY_BYTES;
/// Prefixes with the same hash share a slot. The hash is keyed, so a flood cannot choose its slot.
const SLOT_COUNT: usize = 4096;

/// The first and the last requested epoch.
type EpochRange = (Epoch, Epoch);

/// Only the holder of the lock is charged, so a request that is cancelled while it waits costs nothing.
type Queue = Mutex<ByteRateLimit>;

pub(super) struct Queues {
    /// For clients that are starting.
    range: Queue,
    /// For mirrors and running clients.
    single_epoch: Queue,
    /// One for each member, because a member that lacks a file signs no later one.
    refills: Vec<Queue>,
    /// For the members of other exit groups.
    copies: Queue,
    copier_slots: Vec<Mutex<()>>,
    client_slots: Vec<Mutex<()>>,
    slot_hasher: RandomState,
}

impl Queues {
    pub fn new(member_count: usize) -> Self {
        let create_queue = |rate| Queue::new(ByteRateLimit::new(rate, Duration::ZERO));
        let refills = (0..member_count).map(|_| create_queue(1e6)).collect();
        let create_slots = || (0..SLOT_COUNT).map(|_| Mutex::new(())).collect();
        let slot_hasher = RandomState::new();
        Self {
            range: create_queue(8e6),
            single_epoch: create_queue(4e6),
            refills,
            copies: create_queue(8e6),
            copier_slots: create_slots(),
            client_slots: create_slots(),
            slot_hasher,
        }
    }
}

/// Its signature gives access to the queue of `sender` at `receiver`.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct RefillRequest {
    /// The receiver's cascade, or one that copies its table.
    pub sender_cascade: CascadeId,
    pub sender: MemberIndex,
    pub receiver: MemberIndex,
    pub epochs: EpochRange,
    /// Asks for a part of the first epoch's file, from the reply with this index on.
    pub part_start: Option<u32>,
}

impl Statement for RefillRequest {
    const DOMAIN: &'static str = "qmix/reply-refill";
}

impl BucketStore {
    /// Returns `None` unless a relay that now serves or copies the cascade has signed the request for this one.
    /// In a removed cascade, that relay need not be in the committee.
    pub(in crate::buckets) async fn serve_refill(
        &self,
        (request, signature): (RefillRequest, Signature),
    ) -> Option<Vec<Arc<ReplyFile>>> {
        let (committee, directory) = (&self.group.committee, self.directory.borrow().clone());
        let relays = directory.get_bucket_group(request.sender_cascade)?.relays;
        let identity = &relays.get(request.sender.index())?.identity;
        let is_valid = request.receiver == self.replies.signer.index
            && identity.verify(&committee.hash_statement(&request), &signature);
        is_valid.then_some(())?;
        let (queues, sender_index) = (&self.replies.queues, request.sender.index());
        let (queue, _slot) = if request.sender_cascade == committee.cascade {
            (queues.refills.get(sender_index)?, None)
        } else {
            let copies = directory.list_reply_copies(committee.cascade);
            let copy_index = copies.iter().position(|&id| id == request.sender_cascade)?;
            let slot = queues.copier_slots.get(copy_index * relays.len() + sender_index)?;
            (&queues.copies, Some(slot.lock().await))
        };
        let list_files = || match request.part_start {
            Some(index) => Vec::from_iter(self.replies.copy_part(request.epochs.0, index as usize)),
            None => self.replies.list_files(request.epochs),
        };
        Some(serve_files(queue, list_files).await)
    }
}

impl Replies {
    /// Waits until no other request of the same kind from the prefix of `address` is queued.
    pub async fn acquire_client_slot(
        &self,
        address: IpAddr,
        epochs: EpochRange,
    ) -> MutexGuard<'_, ()> {
        let hash =
            self.queues.slot_hasher.hash_one((extract_prefix(address), epochs.0 == epochs.1));
        self.queues.client_slots[hash as usize % SLOT_COUNT].lock().await
    }

    /// Returns `None` if the log is too large to be downloaded.
    pub async fn serve_client(&self, epochs: EpochRange) -> Option<Vec<Arc<ReplyFile>>> {
        self.log.borrow().is_downloadable().then_some(())?;
        let Queues { range, single_epoch, .. } = &self.queues;
        let queue = if epochs.0 == epochs.1 { single_epoch } else { range };
        Some(serve_files(queue, || self.list_files(epochs)).await)
    }

    fn copy_part(&self, epoch: Epoch, first_index: usize) -> Option<Arc<ReplyFile>> {
        let file = self.log.borrow().get_file(epoch)?.clone();
        let replies = file.replies.get(first_index..)?.iter().take(PART_REPLY_COUNT).cloned();
        Some(ReplyFile { certificate: file.certificate.clone(), replies: replies.collect() }.into())
    }

    /// Returns the first stored files from `first_epoch` to `last_epoch`, up to a large one.
    fn list_files(&self, (first_epoch, last_epoch): EpochRange) -> Vec<Arc<ReplyFile>> {
        let (mut files, mut byte_count) = (Vec::new(), 0);
        for file in self.log.borrow().iter_files(first_epoch..=last_epoch.max(first_epoch)) {
            byte_count += (file.replies.len() + 1) * REPLY_BYTES;
            if file.replies.len() > MAX_DOWNLOAD_REPLY_COUNT
                || (byte_count > TARGET_RESPONSE_BYTES && !files.is_empty())
            {
                break;
            }
            files.push(file.clone());
        }
        files
    }
}

async fn serve_files(
    queue: &Queue,
    list_files: impl FnOnce() -> Vec<Arc<ReplyFile>>,
) -> Vec<Arc<ReplyFile>> {
    let limit = queue.lock().await;
    limit.wait_until_ready().await;
    let files = list_files();
    limit.charge_bytes(borsh::object_length(&files).expect("the lists are short"));
    files
}

//! Moves blobs between members as erasure-coded fragments.
//!
//! Every member that has an object sends its own fragment, with a header that has the object's
//! digests. One of any f+1 equal headers is honest, so what decodes to them is trusted, and no transfer
//! waits for a particular member.

mod assembly;
mod downloads;
mod requests;
mod route;
mod uploads;

use std::collections::BTreeMap;

pub use crate::fragment::{ErasureCode, Fragment, decode_chunk};
pub use crate::job::TransferOutput as JobOutput;
pub use crate::message::transfer::{ChunkSummary, Header, Message, ObjectId, Part, SendKind};

use crate::blob::Blob;
use crate::context::Context;
use crate::ids::{BatchNumber, MemberIndex, MemberSet, Peer, Time};
use crate::join::get_regular_senders;
use downloads::Downloads;
use uploads::Uploads;

/// The status names a member that has sent no step of this many batches.
const SILENT_BATCH_COUNT: u64 = 8;

/// An object that the member needs.
#[derive(Clone, Copy, Debug)]
pub struct Missing {
    pub object: ObjectId,
    /// It comes only on request. Otherwise it is pushed, and a request only repairs a loss.
    pub needs_fetch: bool,
    /// An upper bound on its size, for which memory is reserved, or 0 if that is unknown.
    pub byte_count: usize,
}

impl Missing {
    pub fn pushed(object: ObjectId, byte_count: usize) -> Self {
        Self { object, needs_fetch: false, byte_count }
    }

    /// A certificate shows that f+1 honest members of this group have `object`.
    pub fn certified(object: ObjectId) -> Self {
        Self { object, needs_fetch: true, byte_count: 0 }
    }
}

/// All downloads and uploads of a member.
#[derive(Debug, Default)]
pub struct Transfers {
    downloads: Downloads,
    uploads: Uploads,
    retired_batch: BatchNumber,
    /// For each member that sends this one a step of every batch, the retirements since it last did so.
    silent_batch_counts: BTreeMap<MemberIndex, u64>,
}

impl Transfers {
    /// `get_blob` returns a requested object if the member keeps all of it.
    ///
    /// Returns a step that was delivered and is now refuted, which takes more than f Byzantine members.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        from: Peer,
        message: Message,
        get_blob: impl FnOnce(ObjectId) -> Option<Blob>,
    ) -> Option<ObjectId> {
        let (downloads, retired_batch) = (&mut self.downloads, self.retired_batch);
        match message {
            Message::Header { object, header } => {
                if from.group == context.own_group() {
                    self.silent_batch_counts.remove(&from.member);
                }
                if downloads.check_refutation(context, from, object, &header) {
                    downloads.record_loss(retired_batch);
                    return Some(object);
                }
                let byte_count = header.count_own_bytes();
                if let Some(assembly) =
                    downloads.admit_message(context, retired_batch, from, object, byte_count, true)
                {
                    assembly.insert_header(from.member, header);
                }
            }
            Message::Shard { object, index, bytes, .. } => {
                downloads.postpone_requests(context, from, object);
                if let Some(assembly) = downloads.admit_message(
                    context,
                    retired_batch,
                    from,
                    object,
                    bytes.len(),
                    false,
                ) {
                    assembly.insert_shard(from.member, index, bytes);
                }
            }
            Message::Request { object, received } => {
                self.uploads.handle_request(context, from, object, &received, get_blob);
            }
            Message::HeaderRequest { object } => {
                self.uploads.handle_header_request(context, from, object);
            }
            Message::Done { object } => {
                self.uploads.handle_done(context, retired_batch, from, object);
            }
        }
        None
    }

    /// Returns an object once it is decoded.
    pub fn handle_job(
        &mut self,
        context: &mut Context,
        output: JobOutput,
    ) -> Option<(ObjectId, Blob)> {
        match output {
            JobOutput::Encoded { object, fragment } => {
                self.uploads.handle_encoded(context, object, fragment);
                None
            }
            JobOutput::Decoded { object, result } => {
                Some((object, self.downloads.handle_decoded(context, object, result)?))
            }
        }
    }

    pub fn handle_connected(&mut self, context: &Context, peer: Peer) {
        self.downloads.record_loss(self.retired_batch);
        self.downloads.handle_connected(context.now, peer);
        self.uploads.handle_connected(context.now, peer);
    }

    /// The driver may have dropped the messages for `peer`. A peer that merely asks to resynchronize gets
    /// no [`SendKind::Replacement`], which would delay its first sends.
    pub fn handle_lost_connection(&mut self, peer: Peer) {
        self.uploads.handle_lost_connection(self.retired_batch, peer);
    }

    /// Sends this member's fragment of a trusted object to the members that need it.
    pub fn push_fragment(&mut self, context: &mut Context, object: ObjectId, fragment: Fragment) {
        self.uploads.push_fragment(context, object, fragment);
    }

    /// Attests every step again, so that a joiner that trusted a wrong one learns of it.
    pub fn resend_headers(&self, context: &mut Context) {
        self.uploads.resend_headers(context);
    }

    /// Keeps the fragments of later batches, and those for which `is_retained` holds.
    pub fn handle_retired(
        &mut self,
        context: &mut Context,
        retired_batch: BatchNumber,
        is_retained: impl Fn(ObjectId) -> bool,
    ) {
        if retired_batch > std::mem::replace(&mut self.retired_batch, retired_batch).next() {
            // The member has skipped to a checkpoint, so its earlier window covered other batches.
            self.downloads.record_loss(retired_batch);
        }
        self.downloads.handle_retired(context.now);
        let senders = get_regular_senders(context.committee().layout, context.own_index());
        senders.iter().for_each(|member| *self.silent_batch_counts.entry(member).or_default() += 1);
        self.uploads.budgets.handle_retired(context.now);
        self.uploads.retain_objects(context, |object| {
            matches!(object, ObjectId::Batch(batch, _) if batch > retired_batch)
                || is_retained(object)
        });
    }

    /// Returns whether the group has retired no batch for so long that it may be waiting for a member
    /// that catches up.
    pub fn is_retirement_overdue(&self, now: Time) -> bool {
        self.uploads.budgets.is_retirement_overdue(now)
    }

    /// Forgets the silence of all but the `reachable` members, since it says nothing about their speed.
    pub fn retain_silent_members(&mut self, reachable: MemberSet) {
        self.silent_batch_counts.retain(|&member, _| reachable.contains(member));
    }

    /// Returns the members that have stopped sending steps.
    pub fn get_silent_members(&self) -> MemberSet {
        let counts = self.silent_batch_counts.iter();
        counts.filter(|item| *item.1 >= SILENT_BATCH_COUNT).map(|(&member, _)| member).collect()
    }

    /// `missing` lists everything that the member needs now.
    pub fn poll(&mut self, context: &mut Context, missing: &[Missing]) {
        self.downloads.poll(context, self.retired_batch, missing);
    }
}

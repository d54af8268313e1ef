//! Restores stored data from whole copies, and finds damaged epoch archives.
//!
//! A transfer needs f+1 holders. If it does not finish, one holder's copy restores an object whose
//! digest is certified. An epoch archive has no certified digest, but all honest members build the
//! same one, so a manifest that f+1 members send is correct. The signers of the epoch's last batch
//! include f+1 honest members that can build it.
//!
//! A member runs one download at a time, so at most one copy is in memory.

mod download;
mod scrub;
mod upload;

use std::collections::BTreeMap;
use std::time::Duration;

pub use download::Authentication;

pub use crate::job::RepairOutput as JobOutput;
pub use crate::message::repair::{CopyId, CopyRequest, CopyResponse, Message};

use crate::blob::{Blob, BlobId};
use crate::context::Context;
use crate::driver::{Action, DiskState};
use crate::filter::EpochHashes;
use crate::ids::{BatchNumber, Epoch, MemberIndex, MemberSet, Time};
use crate::transfer::ObjectId;
use download::{Download, Progress};
use scrub::Scrubber;
use upload::Uploader;

/// Time for which the member leaves a missing object to the transfers.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(15);
/// Time between two passes over the missing epochs, and between two downloads of one object.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// The objects that the member lacks. The value is `None` until their digest is known.
pub type MissingObjects = BTreeMap<ObjectId, Option<Authentication>>;

#[derive(Debug)]
pub struct Repair {
    download: Option<Download>,
    /// The earliest time of the next download of each missing object.
    object_times: BTreeMap<ObjectId, Time>,
    /// The epoch that the running pass over the missing archives tried last.
    pass_epoch: Option<Epoch>,
    next_pass_time: Time,
    uploader: Uploader,
    scrubber: Scrubber,
}

impl Repair {
    pub fn new(disk: &DiskState) -> Self {
        Self {
            download: None,
            object_times: BTreeMap::new(),
            pass_epoch: None,
            next_pass_time: Time::default(),
            uploader: Uploader::default(),
            scrubber: Scrubber::new(disk),
        }
    }

    /// Returns whether every archive that was on the disk at the start has been read since.
    pub fn has_verified_archives(&self) -> bool {
        self.scrubber.has_finished_first_pass()
    }

    pub fn handle_message(&mut self, context: &Context, from: MemberIndex, message: Message) {
        match message {
            _ if !context.other_members().contains(from) => {}
            Message::Request { id, request } => self.uploader.handle_request(from, id, request),
            Message::Response { id, response } => {
                if let Some(download) = self.download.as_mut().filter(|item| item.id == id) {
                    download.handle_response(from, response);
                }
            }
        }
    }

    pub fn handle_job(&mut self, context: &mut Context, hashes: &mut EpochHashes, job: JobOutput) {
        match job {
            JobOutput::ArchiveRead { member, epoch, response } => {
                self.uploader.send_response(context, member, CopyId::Archive(epoch), response);
            }
            JobOutput::ArchiveVerified { epoch, byte_count } => {
                self.scrubber.handle_verified(context.now, epoch, byte_count.unwrap_or(0));
                hashes.set_readable(epoch, byte_count.is_some());
            }
        }
    }

    /// Answers the peers' requests, and verifies archives. `get_object` returns a stored object.
    pub fn poll_reads(
        &mut self,
        context: &mut Context,
        hashes: &EpochHashes,
        get_object: impl Fn(ObjectId) -> Option<Blob>,
    ) {
        self.uploader.poll(context, hashes, get_object);
        self.scrubber.poll(context, hashes);
    }

    /// Downloads from `peers`, and returns an object once it is complete. Its owner must verify it.
    pub fn poll_download(
        &mut self,
        context: &mut Context,
        peers: MemberSet,
        objects: &MissingObjects,
        hashes: &mut EpochHashes,
        retired_batch: BatchNumber,
    ) -> Option<(ObjectId, Blob)> {
        self.object_times.retain(|object, _| objects.contains_key(object));
        for &object in objects.keys() {
            self.object_times.entry(object).or_insert(context.now + TRANSFER_TIMEOUT);
        }
        self.download.take_if(|download| match download.id {
            CopyId::Object(object) => !objects.contains_key(&object),
            CopyId::Archive(epoch) => {
                hashes.archived.contains(&epoch) || epoch < hashes.first_retained_epoch
            }
        });
        if self.download.is_none() && !peers.is_empty() {
            let target = (self.select_object(context.now, objects))
                .or_else(|| self.select_archive(context.now, hashes, retired_batch));
            self.download = target
                .map(|(id, authentication)| Download::start(context, id, authentication, peers));
        }
        let download = self.download.as_mut()?;
        match (download.poll(context), download.id) {
            (Progress::Running, _) => {}
            (Progress::Complete(blob), CopyId::Object(object)) => return Some((object, blob)),
            (Progress::Complete(blob), CopyId::Archive(epoch)) => {
                context.actions.push(Action::StoreBlob { id: BlobId::EpochHashes { epoch }, blob });
            }
            (Progress::Failed { is_lost }, id) => {
                match id {
                    CopyId::Object(object) => {
                        self.object_times.insert(object, context.now + RETRY_INTERVAL);
                    }
                    CopyId::Archive(epoch) => hashes.lost.extend(is_lost.then_some(epoch)),
                }
                self.download = None;
                context.request_poll();
            }
        }
        None
    }

    fn select_object(
        &self,
        now: Time,
        objects: &MissingObjects,
    ) -> Option<(CopyId, Authentication)> {
        let candidates = (self.object_times.iter().filter(|(_, time)| **time <= now))
            .filter_map(|(&object, &time)| Some((time, object, objects[&object]?)));
        let (_, object, authentication) = candidates.min_by_key(|candidate| candidate.0)?;
        Some((CopyId::Object(object), authentication))
    }

    fn select_archive(
        &mut self,
        now: Time,
        hashes: &EpochHashes,
        retired_batch: BatchNumber,
    ) -> Option<(CopyId, Authentication)> {
        // A member is polled every second, so this needs no timer.
        let upper_bound =
            (self.pass_epoch).or((now >= self.next_pass_time).then_some(Epoch(u64::MAX)))?;
        self.pass_epoch = hashes.iter_missing_epochs(upper_bound, retired_batch).next();
        self.next_pass_time = now + RETRY_INTERVAL;
        Some((CopyId::Archive(self.pass_epoch?), Authentication::Attestation))
    }
}

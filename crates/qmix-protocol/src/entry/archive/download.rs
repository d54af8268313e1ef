//! Fetches the missing epoch archives, newest first. At most one of them is in memory.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use qmix_crypto::{Chunk, Digest};

use super::{ArchiveRequest, ArchiveResponse};
use crate::blob::{Blob, BlobId, Manifest};
use crate::context::Context;
use crate::driver::Action;
use crate::entry::Message;
use crate::filter::EpochHashes;
use crate::ids::{Epoch, MemberIndex, MemberSet, Time};

/// A member that takes longer to respond is not asked again for this epoch in this pass.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(15);
/// Time between two passes over the missing epochs.
const PASS_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub struct ArchiveDownloader {
    download: Option<Download>,
    next_pass_time: Time,
}

impl ArchiveDownloader {
    pub fn handle_response(
        &mut self,
        context: &Context,
        from: MemberIndex,
        epoch: Epoch,
        response: ArchiveResponse,
    ) {
        if let Some(download) = self.download.as_mut().filter(|item| item.epoch == epoch) {
            download.handle_response(context, from, response);
        }
    }

    pub fn poll(&mut self, context: &mut Context, hashes: &EpochHashes, peers: MemberSet) {
        let upper_bound = match &mut self.download {
            Some(download) => {
                if !hashes.archived.contains(&download.epoch) && download.poll(context) {
                    return;
                }
                download.epoch
            }
            // A member is polled every second, so this needs no timer.
            None if context.now < self.next_pass_time => return,
            None => Epoch(u64::MAX),
        };
        let retained_count = context.config.parameters.retained_epoch_count;
        self.download = (hashes.find_missing_epoch(upper_bound, retained_count))
            .filter(|_| peers.len() > context.committee().fault_count())
            .map(|epoch| Download::start(context, epoch, peers));
        self.next_pass_time = context.now + PASS_INTERVAL;
    }
}

/// A member that has not failed in this download.
#[derive(Debug, Default)]
struct Holder {
    manifest_digest: Option<Digest>,
    /// The unanswered request, and its deadline.
    request: Option<(ArchiveRequest, Time)>,
}

#[derive(Debug, Default)]
struct Download {
    epoch: Epoch,
    holders: BTreeMap<MemberIndex, Holder>,
    /// The manifest that f+1 members sent, and its digest.
    manifest: Option<(Manifest, Digest)>,
    chunks: BTreeMap<u32, Chunk>,
    unrequested_indexes: Vec<u32>,
    is_storing: bool,
}

impl Download {
    fn start(context: &mut Context, epoch: Epoch, peers: MemberSet) -> Self {
        let mut download = Self { epoch, ..Self::default() };
        for member in peers.iter() {
            download.send_request(context, member, ArchiveRequest::Manifest);
        }
        download
    }

    fn send_request(&mut self, context: &mut Context, to: MemberIndex, request: ArchiveRequest) {
        let deadline = context.now + RESPONSE_TIMEOUT;
        self.holders.entry(to).or_default().request = Some((request, deadline));
        context.send_to_member(to, Message::FetchArchive { epoch: self.epoch, request });
    }

    fn remove_holder(&mut self, member: MemberIndex) {
        let request = self.holders.remove(&member).and_then(|holder| holder.request);
        if let Some((ArchiveRequest::Chunk { index }, _)) = request {
            self.unrequested_indexes.push(index);
        }
    }

    fn handle_response(&mut self, context: &Context, from: MemberIndex, response: ArchiveResponse) {
        let Some(holder) = self.holders.get_mut(&from) else { return };
        let Some((request, _)) = holder.request else { return };
        match (request, response, &self.manifest) {
            (ArchiveRequest::Manifest, ArchiveResponse::Manifest(manifest), _) => {
                let digest = manifest.compute_digest();
                *holder = Holder { manifest_digest: Some(digest), request: None };
                let matching = self.holders.values().filter(|s| s.manifest_digest == Some(digest));
                if self.manifest.is_none() && matching.count() > context.committee().fault_count() {
                    self.unrequested_indexes = (0..manifest.0.len() as u32).collect();
                    self.manifest = Some((manifest, digest));
                }
            }
            (
                ArchiveRequest::Chunk { index },
                ArchiveResponse::Chunk(chunk),
                Some((manifest, _)),
            ) if manifest.0[index as usize] == chunk.digest() => {
                holder.request = None;
                self.chunks.insert(index, chunk);
            }
            _ => self.remove_holder(from),
        }
    }

    /// Returns false if the download has failed.
    fn poll(&mut self, context: &mut Context) -> bool {
        if self.is_storing {
            return true;
        }
        let trusted_digest = self.manifest.as_ref().map(|(_, digest)| *digest);
        for member in self.holders.keys().copied().collect::<MemberSet>().iter() {
            let holder = &self.holders[&member];
            if let Some((_, deadline)) = holder.request {
                if context.is_due(deadline) {
                    self.remove_holder(member);
                    context.request_poll();
                }
            } else if holder.manifest_digest == trusted_digest
                && let Some(index) = self.unrequested_indexes.pop()
            {
                self.send_request(context, member, ArchiveRequest::Chunk { index });
            }
        }
        let Some((manifest, _)) = &self.manifest else {
            return self.holders.len() > context.committee().fault_count()
                && self.holders.values().any(|holder| holder.request.is_some());
        };
        if self.chunks.len() == manifest.0.len() {
            self.is_storing = true;
            let blob = Blob { chunks: mem::take(&mut self.chunks).into_values().collect() };
            let id = BlobId::EpochHashes { epoch: self.epoch };
            context.actions.push(Action::StoreBlob { id, blob });
        }
        self.is_storing || self.holders.values().any(|item| item.manifest_digest == trusted_digest)
    }
}

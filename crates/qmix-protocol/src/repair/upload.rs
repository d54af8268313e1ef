//! Serves whole copies, one chunk at a time for each peer.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{CopyId, CopyRequest, CopyResponse, JobOutput, Message};
use crate::blob::{Blob, BlobId};
use crate::context::Context;
use crate::driver::{BlobReader, Job, Work};
use crate::filter::{EpochHashes, read_archive_chunk};
use crate::ids::{Epoch, MemberIndex};
use crate::rate_limit::RateLimit;
use crate::transfer::ObjectId;

/// Minimum time from a response to the next read for the same peer. It allows 5 MB/s of an archive.
const READ_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Debug, Default)]
struct PeerState {
    /// A later request replaces this one.
    request: Option<(CopyId, CopyRequest)>,
    is_reading: bool,
    read_limit: RateLimit,
}

#[derive(Debug, Default)]
pub(super) struct Uploader {
    peers: BTreeMap<MemberIndex, PeerState>,
}

impl Uploader {
    pub fn handle_request(&mut self, from: MemberIndex, id: CopyId, request: CopyRequest) {
        self.peers.entry(from).or_default().request = Some((id, request));
    }

    pub fn poll(
        &mut self,
        context: &mut Context,
        hashes: &EpochHashes,
        get_object: impl Fn(ObjectId) -> Option<Blob>,
    ) {
        for member in context.other_members().iter() {
            let Some(peer) = self.peers.get_mut(&member) else { continue };
            let read_time = peer.read_limit.get_ready_time(Duration::ZERO);
            let due = peer.request.take_if(|_| !peer.is_reading && context.is_due(read_time));
            let Some((id, request)) = due else { continue };
            let response = match id {
                CopyId::Object(object) => {
                    get_object(object).and_then(|blob| get_part(&blob, request))
                }
                CopyId::Archive(epoch) if hashes.archived.contains(&epoch) => {
                    peer.is_reading = true;
                    context.run_job(Job::BACKGROUND, Work::default(), move |reader| {
                        let response = read_response(reader, epoch, request);
                        JobOutput::ArchiveRead { member, epoch, response }.into()
                    });
                    continue;
                }
                CopyId::Archive(epoch) => hashes.is_absent(epoch).then_some(CopyResponse::Absent),
            };
            self.send_response(context, member, id, response.unwrap_or(CopyResponse::Unavailable));
        }
    }

    pub fn send_response(
        &mut self,
        context: &mut Context,
        member: MemberIndex,
        id: CopyId,
        response: CopyResponse,
    ) {
        let peer = self.peers.entry(member).or_default();
        peer.is_reading = false;
        peer.read_limit.consume(context.now, READ_INTERVAL);
        context.send_to_member(member, Message::Response { id, response });
    }
}

fn get_part(blob: &Blob, request: CopyRequest) -> Option<CopyResponse> {
    match request {
        CopyRequest::Manifest => Some(CopyResponse::Manifest(blob.get_manifest())),
        CopyRequest::Chunk { index } => {
            blob.chunks.get(index as usize).cloned().map(CopyResponse::Chunk)
        }
    }
}

fn read_response(reader: &dyn BlobReader, epoch: Epoch, request: CopyRequest) -> CopyResponse {
    let response = match request {
        CopyRequest::Manifest => {
            reader.read_manifest(BlobId::EpochHashes { epoch }).map(CopyResponse::Manifest)
        }
        CopyRequest::Chunk { index } => {
            read_archive_chunk(reader, epoch, index).map(CopyResponse::Chunk)
        }
    };
    response.unwrap_or(CopyResponse::Unavailable)
}

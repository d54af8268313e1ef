//! Serves epoch archives from the disk, one chunk at a time for each peer.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{ArchiveRequest, ArchiveResponse};
use crate::blob::BlobId;
use crate::context::Context;
use crate::driver::{BlobReader, Job, Work};
use crate::entry::{JobOutput, Message};
use crate::filter::read_archive_chunk;
use crate::ids::{Epoch, MemberIndex};
use crate::rate_limit::RateLimit;

/// Minimum time from a response to the next read for the same peer. It allows 5 MB/s.
const READ_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Debug, Default)]
struct PeerState {
    /// A later request replaces this one.
    request: Option<(Epoch, ArchiveRequest)>,
    is_reading: bool,
    read_limit: RateLimit,
}

#[derive(Debug, Default)]
pub struct ArchiveUploader {
    peers: BTreeMap<MemberIndex, PeerState>,
}

impl ArchiveUploader {
    pub fn handle_request(&mut self, from: MemberIndex, epoch: Epoch, request: ArchiveRequest) {
        self.peers.entry(from).or_default().request = Some((epoch, request));
    }

    pub fn poll(&mut self, context: &mut Context) {
        for (&member, peer) in &mut self.peers {
            let read_time = peer.read_limit.get_ready_time(Duration::ZERO);
            if let Some((epoch, request)) =
                peer.request.take_if(|_| !peer.is_reading && context.is_due(read_time))
            {
                peer.is_reading = true;
                context.run_job(Job::BACKGROUND, Work::default(), move |reader| {
                    let response = read_response(reader, epoch, request);
                    JobOutput::ArchiveRead { member, epoch, response }.into()
                });
            }
        }
    }

    pub fn send_response(
        &mut self,
        context: &mut Context,
        member: MemberIndex,
        epoch: Epoch,
        response: ArchiveResponse,
    ) {
        let peer = self.peers.entry(member).or_default();
        peer.is_reading = false;
        peer.read_limit.consume(context.now, READ_INTERVAL);
        context.send_to_member(member, Message::FetchedArchive { epoch, response });
    }
}

fn read_response(
    reader: &dyn BlobReader,
    epoch: Epoch,
    request: ArchiveRequest,
) -> ArchiveResponse {
    let response = match request {
        ArchiveRequest::Manifest => {
            reader.read_manifest(BlobId::EpochHashes { epoch }).map(ArchiveResponse::Manifest)
        }
        ArchiveRequest::Chunk { index } => {
            read_archive_chunk(reader, epoch, index).map(ArchiveResponse::Chunk)
        }
    };
    response.unwrap_or(ArchiveResponse::Unavailable)
}

//! The shards that one member pushes.

use std::cmp::Ordering;
use std::io;
use std::sync::Arc;

use bytes::BytesMut;
use futures_util::stream::BoxStream;
use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use http_body_util::BodyExt;
use hyper::Response;
use hyper::body::Incoming;
use qmix_protocol::mailbox::{FeedQuery, PartId, PartShard};
use qmix_protocol::{BatchNumber, MemberIndex};
use tokio::task::unconstrained;
use tokio_util::codec::LengthDelimitedCodec;
use tokio_util::io::StreamReader;
use tokio_util::task::AbortOnDropHandle;

use super::ExitGroup;
use super::reader::{PAGE_BYTES, PAGE_OVERHEAD_BYTES};

/// Dropping it cancels the request.
pub(super) struct Feed {
    pub member: MemberIndex,
    /// The batch of the last shard that was read, or the one before the first requested batch.
    last_batch: BatchNumber,
    frames: BoxStream<'static, io::Result<BytesMut>>,
    received_bytes: usize,
    /// An honest member's frames of the batches that the reader has begun take at most this.
    pub max_bytes: usize,
    /// The member has sent what no honest one does.
    pub is_faulty: bool,
}

impl Feed {
    pub fn open(
        group: Arc<ExitGroup>,
        member: MemberIndex,
        query: FeedQuery,
        max_bytes: usize,
    ) -> Self {
        let keep_response = async |response| Ok(response);
        // The request runs while the feed is not polled, since others may wait for its connection.
        let request = AbortOnDropHandle::new(tokio::spawn(async move {
            group.send_request(member, "feed", &query, keep_response).await.ok()
        }));
        let frames = request.map(|response| {
            let response = response.ok().flatten().filter(|item| item.status().is_success());
            stream::iter(response).flat_map(split_frames)
        });
        let last_batch = query.first_batch.previous().unwrap_or_default();
        let frames = frames.flatten_stream().boxed();
        Self { member, last_batch, frames, received_bytes: 0, max_bytes, is_faulty: false }
    }

    /// Returns whether a shard of `batch` has arrived, and discards the shards up to that one. A reader
    /// that is behind finds each part in its first feeds, and does not read the others.
    pub fn has_reached(&mut self, batch: BatchNumber) -> bool {
        self.last_batch >= batch
            || unconstrained(self.read_shard((batch, 0))).now_or_never().flatten().is_some()
    }

    /// Discards the shards of earlier parts. Returns `None` if the feed ends or is faulty.
    /// Cancelling the call loses nothing.
    pub async fn read_shard(&mut self, id: PartId) -> Option<PartShard> {
        // Every frame so far was of an earlier part, so `max_bytes` covers it.
        while self.received_bytes <= self.max_bytes {
            let frame = match self.frames.next().await? {
                Ok(frame) => frame,
                Err(error) if error.kind() == io::ErrorKind::InvalidData => break,
                Err(_) => return None,
            };
            self.received_bytes += frame.len();
            let Ok(shard) = borsh::from_slice::<PartShard>(&frame) else { break };
            self.last_batch = shard.get_id().0;
            match shard.get_id().cmp(&id) {
                Ordering::Less => {}
                Ordering::Equal => return Some(shard),
                Ordering::Greater => break,
            }
        }
        self.is_faulty = true;
        None
    }
}

/// Yields an error of the kind `InvalidData` for a frame that exceeds a full page.
fn split_frames(response: Response<Incoming>) -> BoxStream<'static, io::Result<BytesMut>> {
    let body = StreamReader::new(response.into_data_stream().map_err(io::Error::other));
    let mut codec = LengthDelimitedCodec::builder();
    codec.little_endian().max_frame_length(PAGE_BYTES + PAGE_OVERHEAD_BYTES).new_read(body).boxed()
}

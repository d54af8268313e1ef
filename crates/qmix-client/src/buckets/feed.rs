//! The shards that one member pushes.

use std::io;
use std::sync::Arc;

use futures_util::stream::BoxStream;
use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use http_body_util::BodyExt;
use hyper::Response;
use hyper::body::Incoming;
use qmix_protocol::mailbox::{FeedQuery, MAX_REPLY_BYTES, PartId, PartShard};
use qmix_protocol::{BatchNumber, MemberIndex};
use tokio::task::unconstrained;
use tokio_util::codec::LengthDelimitedCodec;
use tokio_util::io::StreamReader;
use tokio_util::task::AbortOnDropHandle;

use super::ExitGroup;

/// Dropping it cancels the request.
pub(super) struct Feed {
    pub member: MemberIndex,
    /// The batch of the last shard that was read, or the one before the first requested batch.
    last_batch: BatchNumber,
    /// Has `None` for an invalid frame.
    shards: BoxStream<'static, Option<PartShard>>,
}

impl Feed {
    pub fn open(group: Arc<ExitGroup>, member: MemberIndex, query: FeedQuery) -> Self {
        let keep_response = async |response| Ok(response);
        // The request runs while the feed is not polled, since others may wait for its connection.
        let request = AbortOnDropHandle::new(tokio::spawn(async move {
            group.send_request(member, "feed", &query, keep_response).await.ok()
        }));
        let shards = request.map(|response| {
            let response = response.ok().flatten().filter(|item| item.status().is_success());
            stream::iter(response).flat_map(decode_shards)
        });
        let last_batch = query.first_batch.previous().unwrap_or_default();
        Self { member, last_batch, shards: shards.flatten_stream().boxed() }
    }

    /// Returns whether a shard of `batch` has arrived, and discards the shards up to that one. A reader
    /// that is behind finds each part in its first feeds, and does not read the others.
    pub fn has_reached(&mut self, batch: BatchNumber) -> bool {
        self.last_batch >= batch
            || unconstrained(self.read_shard((batch, 0))).now_or_never().flatten().is_some()
    }

    /// Discards the shards of earlier parts. Returns `None` if the feed ends or omits part `id`.
    /// Cancelling the call loses nothing.
    pub async fn read_shard(&mut self, id: PartId) -> Option<PartShard> {
        loop {
            let shard = self.shards.next().await??;
            self.last_batch = shard.get_id().0;
            if shard.get_id() >= id {
                return (shard.get_id() == id).then_some(shard);
            }
        }
    }
}

fn decode_shards(response: Response<Incoming>) -> BoxStream<'static, Option<PartShard>> {
    let body = StreamReader::new(response.into_data_stream().map_err(io::Error::other));
    let mut codec = LengthDelimitedCodec::builder();
    let frames = codec.little_endian().max_frame_length(MAX_REPLY_BYTES).new_read(body);
    frames.map(|frame| borsh::from_slice(&frame.ok()?).ok()).boxed()
}

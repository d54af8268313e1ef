//! Moves blobs between members in verified chunks, striped over several sources.
//!
//! A member may request an object before it exists. The source answers once it may release the
//! object, so a transfer starts without a round trip.

mod assembly;
mod backoff;
mod download;
mod sources;
mod upload;

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use qmix_crypto::Chunk;

pub use backoff::{CONGESTED_TIMEOUT_PERCENT, scale_timeout};
pub use download::FetchPlan;

use crate::blob::{Blob, CHUNK_PACKET_COUNT, Manifest};
use crate::context::Context;
use crate::health::Health;
use crate::ids::{BatchNumber, GroupIndex, Peer, Time};
use download::Download;
use sources::SourceRecords;
use upload::Uploads;

/// Chunk `index` belongs to stripe `index % STRIPE_COUNT`.
const STRIPE_COUNT: usize = 24;
const ALL_STRIPES: u32 = (1 << STRIPE_COUNT) - 1;
/// A source that makes no progress for this long, while it has the object, loses its stripes. It
/// exceeds the round trip for which a connection in slow start is silent.
const HEDGE_DELAY: Duration = Duration::from_millis(800);
const SLOW_LINK_DOWNLOAD_TIME: Duration = Duration::from_millis(600);
/// Holds a chunk of hashes, or of packets for the longest cascade. A download buffers a number of
/// chunks that it cannot verify yet, so this bounds the memory that a faulty source can occupy.
const MAX_TRANSFER_CHUNK_BYTES: usize = CHUNK_PACKET_COUNT * 5120;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct ObjectId {
    pub batch: BatchNumber,
    pub kind: ObjectKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum ObjectKind {
    /// The packets after this many layers, within a group.
    Step(u8),
    /// The certified output of this group.
    Output(GroupIndex),
    /// The sorted hashes of the filtered input.
    Hashes,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// Adds `stripes` to the request. Chunks whose bit is set in `received` are left out.
    Request {
        object: ObjectId,
        stripes: u32,
        received: Vec<u8>,
    },
    Cancel {
        object: ObjectId,
    },
    Manifest {
        object: ObjectId,
        manifest: Manifest,
    },
    Chunk {
        object: ObjectId,
        index: u32,
        #[borsh(deserialize_with = "decode_chunk")]
        chunk: Chunk,
    },
    /// The source dropped a request that exceeded its rate limit.
    Refusal {
        object: ObjectId,
    },
}

fn iter_stripes(stripes: u32) -> impl Iterator<Item = usize> + Clone {
    (0..STRIPE_COUNT).filter(move |stripe| stripes >> stripe & 1 == 1)
}

fn decode_chunk(reader: &mut impl io::Read) -> io::Result<Chunk> {
    let chunk = Chunk::deserialize_reader(reader)?;
    let length = chunk.bytes().len();
    if length > MAX_TRANSFER_CHUNK_BYTES {
        let message =
            format!("the chunk has {length} bytes; the limit is {MAX_TRANSFER_CHUNK_BYTES}");
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    Ok(chunk)
}

impl Message {
    pub fn is_bulk(&self) -> bool {
        matches!(self, Self::Chunk { .. })
    }
}

/// All downloads and uploads of a member.
#[derive(Debug, Default)]
pub struct Transfers {
    downloads: BTreeMap<ObjectId, Download>,
    sources: SourceRecords,
    pub uploads: Uploads,
}

impl Transfers {
    /// `may_request` tells whether `from` is entitled to an object, and bounds pending requests.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        from: Peer,
        message: Message,
        may_request: impl FnOnce(&Context, ObjectId) -> bool,
    ) {
        match message {
            Message::Request { object, stripes, received } => {
                if may_request(context, object) {
                    self.uploads.add_request(object, from, stripes, received);
                }
            }
            Message::Cancel { object } => self.uploads.cancel_request(context, object, from),
            Message::Manifest { object, manifest } => {
                if let Some(download) = self.downloads.get_mut(&object) {
                    download.handle_manifest(context.now, from, manifest);
                }
            }
            Message::Refusal { object } => {
                if let Some(download) = self.downloads.get_mut(&object) {
                    download.handle_refusal(context.now, &mut self.sources, from);
                }
            }
            Message::Chunk { object, index, chunk } => {
                let byte_count = chunk.bytes().len();
                if let Some(download) = self.downloads.get_mut(&object)
                    && download.handle_chunk(from, index, chunk)
                {
                    self.sources.record_chunk(from, context.now, byte_count);
                }
            }
        }
    }

    pub fn handle_connected(&mut self, context: &mut Context, peer: Peer) {
        for download in self.downloads.values() {
            download.repeat_request(context, peer);
        }
    }

    /// Starts or continues a download, and returns the blob once. A download stops unless this is
    /// called for it between any two calls of [`Self::cancel_unused`].
    pub fn fetch(
        &mut self,
        context: &mut Context,
        health: &Health,
        object: ObjectId,
        plan: &FetchPlan,
    ) -> Option<Blob> {
        let download = self.downloads.entry(object).or_insert_with(|| Download::new(object));
        let blob = download.poll(context, health, &mut self.sources, plan)?;
        download.cancel(context);
        self.downloads.remove(&object);
        Some(blob)
    }

    /// Iterates over the sources that have the data of a download, and are slow to deliver it.
    pub fn iter_slow_sources(&self, now: Time) -> impl Iterator<Item = Peer> {
        self.downloads.values().flat_map(move |download| download.iter_slow_sources(now))
    }

    pub fn has_slow_links(&self) -> bool {
        self.sources.download_time >= SLOW_LINK_DOWNLOAD_TIME
    }

    pub fn get_download_time(&self) -> Duration {
        self.sources.download_time
    }

    /// Returns the length of this member's timeouts, in percent of their base value.
    pub fn get_timeout_percent(&self) -> u16 {
        self.sources.backoff.get_timeout_percent()
    }

    /// Returns the sources that have withheld or falsified data since the last call.
    pub fn take_offenders(&mut self) -> Vec<Peer> {
        std::mem::take(&mut self.sources.new_offenders)
    }

    pub fn cancel_unused(&mut self, context: &mut Context) {
        self.downloads.retain(|_, download| {
            if !download.is_in_use {
                download.cancel(context);
            }
            std::mem::take(&mut download.is_in_use)
        });
    }
}

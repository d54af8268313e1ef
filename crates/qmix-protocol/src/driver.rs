//! The contract between a member and the code that performs its I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use qmix_crypto::Digest;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::api::{MemberStatus, Request, Response};
use crate::blob::{Blob, BlobId};
use crate::certificate::BatchCertificate;
use crate::directory::Directory;
pub use crate::ids::RequestId;
use crate::ids::{BatchNumber, Epoch, MemberIndex, MemberSet, Peer, Time};
pub use crate::job::{BlobReader, Job, JobOutput, Work};
use crate::link_share::Load;
use crate::message::Message;
use crate::message::transfer::ObjectId;
use crate::open_set::OpenSetView;

/// What a driver runs: a member, or a wrapper around one.
pub trait StateMachine: Send {
    /// Applies `input`. `now` never decreases between calls.
    fn handle_input(&mut self, now: Time, input: Input);

    /// Does all work that is due and returns the actions queued so far, with the time at which to
    /// call again. Call it after each group of inputs too.
    fn poll_actions(&mut self, now: Time) -> (Vec<Action>, Time);

    fn get_status(&self, now: Time) -> MemberStatus;
}

#[derive(Debug)]
pub enum Input {
    /// `from` is authenticated, and is in this group or an adjacent one.
    Message {
        from: Peer,
        message: Message,
    },
    /// Messages sent to this peer earlier may have been lost, and later ones will arrive.
    Connected(Peer),
    /// A client's request. The member answers each one, possibly after the client has left.
    Request {
        id: RequestId,
        request: Request,
    },
    /// The gateway has told this many more sources that it is overloaded, before they posted.
    RefusedStatusChecks(u32),
    /// An [`Action::StoreBlob`] is durable.
    BlobStored(BlobId),
    /// An [`Action::StoreOutput`] is durable.
    OutputStored(BatchNumber),
    JobFinished(JobOutput),
    /// A newer verified directory that still lists this cascade.
    Directory(Arc<Directory>),
    /// What an entry member knows about the open set, or `None` without a reserve cascade.
    OpenSet(Option<OpenSetView>),
    /// Whether free disk space is too low to admit packets.
    DiskLow(bool),
    /// Whether a disk operation has been running for so long that the member cannot do its work.
    DiskStalled(bool),
    /// The members of this group to which the driver has no connection. A crash shows here seconds
    /// before the heartbeats are missed.
    DisconnectedMembers(MemberSet),
    /// Secret random bytes from the operating system.
    Entropy(Secrets),
}

/// Records and secrets become durable in order. The driver executes `Send`, `Respond`,
/// `DeleteBlob`, `PublishOutput` and `Emit` only after every earlier `PutRecord`, `DeleteRecord` and
/// `WriteSecrets` is durable, and keeps their order. The record changes returned by one call of
/// [`StateMachine::poll_actions`] are atomic, and follow that call's `WriteSecrets`. A write that
/// fails is retried until it succeeds. Only a heartbeat that reports a stalled disk waits for no write.
#[derive(Debug)]
pub enum Action {
    /// `to` is never the member itself.
    Send {
        to: Peer,
        message: Message,
    },
    Respond {
        id: RequestId,
        response: Response,
    },
    PutRecord {
        key: RecordKey,
        value: Bytes,
    },
    DeleteRecord(RecordKey),
    /// Atomically replaces the secrets file and erases its old content.
    WriteSecrets(Secrets),
    /// Starts at once; the driver answers with [`Input::BlobStored`]. Operations on one `id` keep
    /// their order.
    StoreBlob {
        id: BlobId,
        blob: Blob,
    },
    DeleteBlob(BlobId),
    /// Gives an exit group's output to the bucket store, which owns it from then on. The driver
    /// answers with [`Input::OutputStored`].
    StoreOutput {
        batch: BatchNumber,
        output: Blob,
    },
    /// Gives a verified exit certificate or publication to the bucket store. Certificates may repeat or
    /// skip batches, and the output may follow later or never; the store refills gaps from its peers.
    PublishOutput(BatchCertificate),
    /// Drops the shards of `object` that earlier actions queued for `to`. A driver may ignore it.
    CancelShards {
        to: Peer,
        object: ObjectId,
    },
    /// Limits the peers' shares. A member starts with the default. A driver may ignore it.
    SetLoad(Load),
    /// Starts at once, on any thread; the driver answers with [`Input::JobFinished`], and starts the
    /// job's continuation in the same way.
    RunJob(Job),
    Emit(Event),
}

/// The module that owns a record.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub enum Table {
    Recovery,
    Agreement,
    Entry,
    Keys,
    Handoff,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct RecordKey {
    pub table: Table,
    /// The encoding of a key type that the owning module defines.
    pub key: Vec<u8>,
}

/// Secret bytes, such as the content of the secrets file.
#[derive(Clone, Default)]
pub struct Secrets(pub Zeroizing<Vec<u8>>);

impl fmt::Debug for Secrets {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Secrets(<redacted>)")
    }
}

/// Everything that a member has made durable.
#[derive(Clone, Debug, Default)]
pub struct DiskState {
    pub records: BTreeMap<RecordKey, Bytes>,
    /// Empty before the first [`Action::WriteSecrets`].
    pub secrets: Secrets,
    /// Complete blobs for which [`BlobId::is_loaded_at_start`] is true.
    pub blobs: BTreeMap<BlobId, Blob>,
    /// The other complete blobs.
    pub unloaded_blobs: BTreeSet<BlobId>,
}

/// A stored record does not decode as the type that its owner wrote.
#[derive(Debug, thiserror::Error)]
#[error("a stored value of table {table:?} does not decode: {source}")]
pub struct RecordError {
    pub table: Table,
    pub source: std::io::Error,
}

impl DiskState {
    /// Decodes all records of `table`.
    pub fn decode_table<K: BorshDeserialize + Ord, V: BorshDeserialize>(
        &self,
        table: Table,
    ) -> Result<BTreeMap<K, V>, RecordError> {
        let records = self.records.iter().filter(|(key, _)| key.table == table);
        records
            .map(|(key, value)| Ok((borsh::from_slice(&key.key)?, borsh::from_slice(value)?)))
            .collect::<Result<_, _>>()
            .map_err(|source| RecordError { table, source })
    }
}

/// Per-batch facts for logs and metrics. No event describes a single packet.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Event {
    /// The member signed its report for `batch`.
    Reported { batch: BatchNumber },
    /// `view` is the view whose commit certificate the member holds.
    Decided { batch: BatchNumber, view: u64 },
    /// The last height that an entry batch covers in each lane of `epoch`.
    LanesDecided { batch: BatchNumber, epoch: Epoch, lane_heights: Vec<u64> },
    /// The entry member's [`crate::api::AdmissionLoad::admitted_rate`] when it decided `batch`.
    Admitting { batch: BatchNumber, rate: u32 },
    /// The member accepted the batch certificate of its own group.
    Certified { batch: BatchNumber, epoch: Epoch, packet_count: u32, digest: Digest },
    /// The time that the member spent in one stage of a batch.
    StageFinished { batch: BatchNumber, stage: String, duration: Duration },
    /// `batch` has been the oldest open one for far longer than a batch takes.
    Stuck { batch: BatchNumber },
    /// A member of this group sent wrong data.
    Suspected { member: MemberIndex, reason: String },
    /// A condition that needs an operator's attention.
    Alarm { reason: String },
    /// The cascade has started to refuse tips that would be late, or the cause has changed.
    Late { reason: String },
}

//! What a task asks of its driver. No operation has a timeout: the task cancels it instead.

use std::sync::Arc;

use bytes::Bytes;
use futures_channel::oneshot;
use qmix_protocol::Time;
use qmix_protocol::directory::{Directory, RelayDescriptor};

use super::Event;
use super::handshake::{HealthList, HealthQuery};
use super::request::MemberRequest;
use crate::{
    Challenge, DriverError, InputError, MirrorScope, Packet, Payload, Saved, VerifiedEpoch,
};

/// Unique within one task. No two tasks share a connection, since its member could link them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub(super) u64);

/// A connection has one operation at a time, and none after a failed or cancelled one.
pub enum Operation {
    /// Opens a TCP connection to the public address of `relay`, or a new circuit of the proxy.
    Connect {
        connection: ConnectionId,
        relay: Arc<RelayDescriptor>,
        responder: Responder<Result<(), TransportError>>,
    },
    /// Runs the TLS handshake, and requires the identity key of `relay`.
    Handshake {
        connection: ConnectionId,
        relay: Arc<RelayDescriptor>,
        /// Asks for the health answers. The list is empty if the member sends none.
        health_query: Option<HealthQuery>,
        responder: Responder<Result<HealthList, TransportError>>,
    },
    /// Returns the body of a successful response.
    Request {
        connection: ConnectionId,
        request: MemberRequest,
        responder: Responder<Result<Bytes, TransportError>>,
    },

    /// Fetches and verifies the directory, and returns the newest known one.
    LoadDirectory(Responder<Result<Arc<Directory>, DriverError>>),
    /// Like `LoadDirectory`, but the download from a remote mirror continues in the background, and
    /// the operation completes at once. Does nothing while one with the same scope runs.
    FetchDirectory(MirrorScope, Responder<()>),
    /// Verifies and keeps the file that a relay served, if it is valid and newer.
    ImportDirectory {
        bytes: Bytes,
        relay: Arc<RelayDescriptor>,
        responder: Responder<()>,
    },
    /// Returns the newest verified directory that has arrived, at once.
    ReadDirectory(Responder<Option<Arc<Directory>>>),

    /// Replaces the content of an entry atomically, and completes when that is durable.
    StoreEntry {
        role: EntryRole,
        content: Vec<u8>,
        responder: Responder<Result<(), DriverError>>,
    },
    RemoveEntry(EntryRole, Responder<Result<(), DriverError>>),
    ReadMarkers(Responder<EntryMarkers>),
    /// Tells the user of a receipt. The entry is removed only afterwards.
    ReportReceipt(Saved, Responder<()>),

    /// Calls [`VerifiedEpoch::build_packets`], which is faster for several payloads together.
    BuildPacket {
        epoch: Arc<VerifiedEpoch>,
        payload: Payload,
        responder: Responder<Result<Packet, InputError>>,
    },
    /// Calls [`Challenge::find_nonce_with`], and ends its search at `deadline`.
    FindNonce {
        challenge: Challenge,
        hash_count: u32,
        deadline: Time,
        responder: Responder<u64>,
    },
    /// Calls a function that computes for a few milliseconds.
    Compute(Box<dyn FnOnce() -> Event + Send>),
}

/// One of the outbox entries of a task.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EntryRole {
    /// The entry for which the task was created.
    Main,
    /// The cover packet that is posted instead of a tip that cannot leave. Each store creates a new entry.
    SubstituteCover,
}

/// What other processes have recorded about the main entry.
#[derive(Clone, Copy, Debug, Default)]
pub struct EntryMarkers {
    /// A command has repeated the tip, so [`crate::Submission::is_unreported`] applies.
    pub is_repeated: bool,
    /// A command has reported the tip as saved, so the entry needs no record.
    pub is_reported: bool,
}

/// Converts the result of one operation into an event.
pub struct Responder<T>(pub(super) oneshot::Sender<T>);

impl<T: Send + 'static> Responder<T> {
    pub fn complete(self, result: T) -> Event {
        Event::Completed(Completion(Box::new(|| drop(self.0.send(result)))))
    }
}

pub struct Completion(Box<dyn FnOnce() + Send>);

impl Completion {
    pub(super) fn deliver(self) {
        self.0();
    }
}

#[derive(Clone, Debug, thiserror::Error)]
#[error("{message}")]
pub struct TransportError {
    pub kind: TransportErrorKind,
    pub message: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransportErrorKind {
    /// The member refused the handshake of a health check. That answer is not authenticated.
    Overloaded,
    /// HTTP status 404.
    NotFound,
    Other,
}

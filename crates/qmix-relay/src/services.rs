//! The resources and callbacks that all members of one relay share.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use qmix_crypto::{OneTimePublicKey, OneTimeSecret};
use qmix_protocol::CascadeId;
use qmix_protocol::context::MemberConfig;
use qmix_protocol::driver::{Event, StateMachine};
use qmix_protocol::member::Member;
use quinn::AsyncUdpSocket;

use crate::buckets::custody::Custody;
use crate::metrics::Metrics;
use crate::net::parity::ParityReceiver;
use crate::net::threads::LinkThreads;
use crate::net::tls::TlsIdentity;
use crate::removed_entries::RemovedEntries;
use crate::storage::{Disk, Volume};
use crate::uplink::Uplink;

/// Returns the state machine to run for a member that was restored from the disk.
pub type MemberFactory = dyn Fn(Box<Member>, &MemberConfig) -> Box<dyn StateMachine> + Send + Sync;
/// Receives each event once the records before it are durable. It must not block.
pub type EventSink = dyn Fn(CascadeId, &Event) + Send + Sync;
/// Binds the socket of the connection to the named relay, or else that of the peer port.
pub type SocketFactory =
    dyn Fn(SocketAddr, Option<&str>) -> io::Result<Arc<dyn AsyncUdpSocket>> + Send + Sync;
/// Returns a new key that seals one message to the given recipient, or else receives one.
pub type KeyGenerator = dyn Fn(Option<OneTimePublicKey>) -> OneTimeSecret + Send + Sync;

pub struct Services {
    pub volume: Arc<dyn Volume>,
    pub bind_socket: Arc<SocketFactory>,
    pub generate_key: Arc<KeyGenerator>,
    pub build_member: Arc<MemberFactory>,
    pub report_event: Arc<EventSink>,
    pub disk: Disk,
    pub custody: Custody,
    pub removed_entries: RemovedEntries,
    pub metrics: Arc<Metrics>,
    pub tls: TlsIdentity,
    pub parity: Arc<ParityReceiver>,
    pub uplink: Arc<Uplink>,
    pub link_threads: LinkThreads,
}

//! What all members of one relay share.

use std::sync::Arc;

use crate::Environment;
use crate::buckets::custody::Custody;
use crate::monitoring::metrics::Metrics;
use crate::net::parity::ParityReceiver;
use crate::net::tls::TlsIdentity;
use crate::storage::Disk;
use crate::uplink::Uplink;

pub struct Services {
    pub environment: Environment,
    pub disk: Disk,
    pub custody: Custody,
    pub metrics: Arc<Metrics>,
    pub tls: TlsIdentity,
    pub parity: Arc<ParityReceiver>,
    pub uplink: Arc<Uplink>,
    /// Runs the links between relays.
    pub link_runtime: tokio::runtime::Handle,
}

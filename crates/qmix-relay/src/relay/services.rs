//! What all members of one relay share.

use std::sync::Arc;

use crate::hooks::RelayHooks;
use crate::monitoring::metrics::Metrics;
use crate::net::tls::TlsIdentity;
use crate::storage::Disk;
use crate::transport::Shaper;

pub struct Services {
    pub hooks: Arc<dyn RelayHooks>,
    pub disk: Disk,
    pub metrics: Arc<Metrics>,
    pub tls: TlsIdentity,
    pub shaper: Shaper,
}

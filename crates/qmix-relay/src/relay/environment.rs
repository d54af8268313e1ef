//! The dependencies of a relay, which the program that runs it supplies.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use axum::Router;
use qmix_client::connection::HealthQuery;
use qmix_crypto::OneTimeSecret;
use rand::TryRngCore;
use rand::rngs::OsRng;

use crate::monitoring::log::log_event;
use crate::net::threads::LinkThreads;
use crate::net::udp::bind_socket;
use crate::services::{EventSink, KeyGenerator, MemberFactory, SocketFactory};
use crate::storage::{LocalVolume, Volume};
use crate::{HealthAnswer, RelayConfig, RelayHandle, build_router, gateway};

/// Returns the routes of the HTTPS port.
pub type RouterFactory = dyn Fn(&RelayHandle) -> Router + Send + Sync;
/// Answers the health check in the TLS handshake of the client at the given address.
pub type HealthChecker =
    dyn Fn(&RelayHandle, SocketAddr, HealthQuery) -> HealthAnswer + Send + Sync;

#[derive(Clone)]
pub struct Environment {
    pub volume: Arc<dyn Volume>,
    pub bind_socket: Arc<SocketFactory>,
    pub start_link_threads: fn() -> io::Result<LinkThreads>,
    pub generate_key: Arc<KeyGenerator>,
    pub build_member: Arc<MemberFactory>,
    pub build_router: Arc<RouterFactory>,
    pub check_health: Arc<HealthChecker>,
    pub report_event: Arc<EventSink>,
}

impl Environment {
    /// Returns the production environment: this machine's disk and network, and the process's log.
    pub fn new(config: &RelayConfig) -> Self {
        Self {
            volume: Arc::new(LocalVolume(config.data_directory.clone())),
            bind_socket: Arc::new(|address, _| bind_socket(address)),
            start_link_threads: LinkThreads::start,
            // A generator in this process would keep the state from which an erased key came.
            generate_key: Arc::new(|_| OneTimeSecret::generate(&mut OsRng.unwrap_err())),
            build_member: Arc::new(|member, _| member),
            build_router: Arc::new(build_router),
            check_health: Arc::new(|relay, _, query| {
                Box::pin(gateway::list_health(relay.clone(), query))
            }),
            report_event: Arc::new(log_event),
        }
    }
}

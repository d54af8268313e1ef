//! The dependencies of a relay, which the program that runs it supplies.

use std::sync::Arc;

use axum::Router;
use qmix_protocol::CascadeId;
use qmix_protocol::context::MemberConfig;
use qmix_protocol::driver::{Event, StateMachine};
use qmix_protocol::member::Member;

use crate::monitoring::log::log_event;
use crate::storage::{LocalVolume, Volume};
use crate::{RelayConfig, RelayHandle, build_router};

/// Returns the state machine to run for a member that was restored from the disk.
pub type MemberFactory = dyn Fn(Box<Member>, &MemberConfig) -> Box<dyn StateMachine> + Send + Sync;
/// Returns the routes of the HTTPS port.
pub type RouterFactory = dyn Fn(&RelayHandle) -> Router + Send + Sync;
/// Receives each event once the records before it are durable. It must not block.
pub type EventSink = dyn Fn(CascadeId, &Event) + Send + Sync;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Inbound,
    Outbound,
}

#[derive(Clone)]
pub struct Environment {
    pub volume: Arc<dyn Volume>,
    pub is_link_open: Arc<dyn Fn(Direction) -> bool + Send + Sync>,
    pub build_member: Arc<MemberFactory>,
    pub build_router: Arc<RouterFactory>,
    pub report_event: Arc<EventSink>,
}

impl Environment {
    /// Returns the production environment: this machine's disk and network, and the process's log.
    pub fn new(config: &RelayConfig) -> Self {
        Self {
            volume: Arc::new(LocalVolume(config.data_directory.clone())),
            is_link_open: Arc::new(|_| true),
            build_member: Arc::new(|member, _| member),
            build_router: Arc::new(build_router),
            report_event: Arc::new(log_event),
        }
    }
}

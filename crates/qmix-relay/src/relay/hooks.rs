//! Extension points for programs that embed a relay.

use std::io;

use axum::Router;
use qmix_protocol::context::MemberConfig;
use qmix_protocol::driver::{Event, StateMachine};
use qmix_protocol::{CascadeId, Peer};

use crate::RelayHandle;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Inbound,
    Outbound,
}

/// Every default method leaves the relay unchanged. Methods must not block.
pub trait RelayHooks: Send + Sync {
    /// Returns the state machine to run for one cascade.
    fn wrap_member(
        &self,
        member: Box<dyn StateMachine>,
        _config: &MemberConfig,
    ) -> Box<dyn StateMachine> {
        member
    }

    /// Returns the router to serve on the HTTPS port.
    fn wrap_router(&self, router: Router, _relay: &RelayHandle) -> Router {
        router
    }

    /// Receives each event once the records before it are durable.
    fn observe_event(&self, _cascade: CascadeId, _event: &Event) {}

    /// Is asked for each frame. `false` drops the frame, and the link is reset once it is open again.
    fn is_link_open(&self, _cascade: CascadeId, _peer: Peer, _direction: Direction) -> bool {
        true
    }

    /// Is called before each write to the disk. An error fails the write, which is then retried.
    fn check_disk_write(&self) -> io::Result<()> {
        Ok(())
    }
}

/// The hooks of `qmix relay run`.
pub struct DefaultHooks;

impl RelayHooks for DefaultHooks {}

//! QUIC connections whose memory is freed when their owner drops them.
//!
//! quinn keeps a closed connection and its buffers for three probe timeouts, whose length the peer
//! chooses. So the task that drives a connection is cancelled with it. A later datagram of that
//! connection gets a stateless reset.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Instant;

use futures_util::FutureExt;
use parking_lot::Mutex;
use quinn::{
    AsyncTimer, AsyncUdpSocket, Connecting, Connection, ConnectionError, Runtime, TokioRuntime,
};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::net::get_time;
use crate::runtime::scope::Scope;

/// The runtime of one endpoint. Its tasks end with the scope, and their panics stop the relay.
#[derive(Debug)]
pub struct EndpointRuntime {
    scope: Scope,
    /// Cancels the task that quinn spawns next.
    next_cancellation: Mutex<CancellationToken>,
}

#[derive(derive_more::Deref)]
pub struct OwnedConnection {
    #[deref]
    connection: Connection,
    _driver: DropGuard,
}

impl Drop for OwnedConnection {
    fn drop(&mut self) {
        self.connection.close(0u32.into(), &[]);
    }
}

impl EndpointRuntime {
    pub fn new(scope: Scope) -> Arc<Self> {
        Arc::new(Self { scope, next_cancellation: Mutex::default() })
    }

    /// Calls `start`, which must start one connection of this runtime's endpoint, and returns its
    /// handshake. Calls for one endpoint must not overlap.
    pub fn start_connection<Error, Start: FnOnce() -> Result<Connecting, Error>>(
        &self,
        start: Start,
    ) -> Result<
        impl Future<Output = Result<OwnedConnection, ConnectionError>> + use<Error, Start>,
        Error,
    > {
        let cancellation = CancellationToken::new();
        *self.next_cancellation.lock() = cancellation.clone();
        let (driver, connecting) = (cancellation.drop_guard(), start()?);
        Ok(async { Ok(OwnedConnection { connection: connecting.await?, _driver: driver }) })
    }
}

impl Runtime for EndpointRuntime {
    fn new_timer(&self, deadline: Instant) -> Pin<Box<dyn AsyncTimer>> {
        TokioRuntime.new_timer(deadline)
    }

    /// quinn's endpoint passes datagrams to a connection through an unbounded channel. Both run on one
    /// thread, and without Tokio's budget the connection empties it before the endpoint reads again.
    fn spawn(&self, task: Pin<Box<dyn Future<Output = ()> + Send>>) {
        let mut task = tokio::task::unconstrained(task);
        let cancellation = self.next_cancellation.lock().clone();
        self.scope.spawn_task(async move {
            if cancellation.run_until_cancelled(&mut task).await.is_none() {
                // The last poll sends the CONNECTION_CLOSE frame.
                task.now_or_never();
            }
        });
    }

    fn now(&self) -> Instant {
        get_time()
    }

    fn wrap_udp_socket(&self, socket: std::net::UdpSocket) -> io::Result<Arc<dyn AsyncUdpSocket>> {
        TokioRuntime.wrap_udp_socket(socket)
    }
}

//! The threads that run the links between relays, so that votes and acknowledgements do not wait behind
//! the handshakes of sources.
//!
//! Each direction has one thread. The tasks of a connection pass every batch of datagrams to each other,
//! which on a pool of threads costs a wake-up each time. See `journal/link-cpu.md`.

use std::io;

use tokio::runtime::{Builder, Handle};
use tokio_util::sync::{CancellationToken, DropGuard};

/// The threads end when this is dropped.
pub struct LinkThreads {
    /// Runs the peer port and its connections.
    pub inbound: Handle,
    /// Runs the uplink's scheduler and the connections to the peers.
    pub outbound: Handle,
    _stop_guard: DropGuard,
}

impl LinkThreads {
    pub fn start() -> io::Result<Self> {
        let stop = CancellationToken::new();
        let stop_guard = stop.clone().drop_guard();
        let start_thread = || {
            let runtime = Builder::new_current_thread().enable_all().build()?;
            let (handle, stop) = (runtime.handle().clone(), stop.clone());
            let builder = std::thread::Builder::new().name("link".into());
            builder.spawn(move || runtime.block_on(stop.cancelled())).map(|_| handle)
        };
        Ok(Self { inbound: start_thread()?, outbound: start_thread()?, _stop_guard: stop_guard })
    }

    /// Starts no thread, and runs both directions on `runtime`, with its clock.
    pub fn from_runtime(runtime: Handle) -> Self {
        let stop_guard = CancellationToken::new().drop_guard();
        Self { inbound: runtime.clone(), outbound: runtime, _stop_guard: stop_guard }
    }
}

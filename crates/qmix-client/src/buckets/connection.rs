//! One HTTP/2 connection to an exit member.
//!
//! All requests share its congestion window. On a connection of its own, a full page would take six
//! round trips of slow start.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use http_body_util::Full;
use hyper::body::Incoming;
use hyper::client::conn::http2::{Builder, SendRequest};
use hyper::rt::Executor;
use hyper::{Request, Response};
use hyper_util::rt::{TokioIo, TokioTimer};
use qmix_protocol::directory::RelayDescriptor;
use qmix_protocol::mailbox::MAX_REPLY_BYTES;
use tokio::sync::watch;
use tokio_util::io::InspectReader;

use crate::connection::{ConnectOptions, ConnectionError, connect_tls};

/// Exceeds TCP's window, so that HTTP/2 adds no limit of its own.
const CONNECTION_WINDOW_BYTES: u32 = 64 << 20;
/// After this much silence a ping checks that the connection is alive.
const PING_INTERVAL: Duration = Duration::from_secs(10);
/// After a change of network, all connections are dead, and new tips wait until they are replaced.
const PING_TIMEOUT: Duration = Duration::from_secs(10);
/// A Tor circuit can pause for longer.
const PROXY_PING_TIMEOUT: Duration = Duration::from_secs(25);

/// Dropping it closes it.
#[derive(Debug)]
pub(super) struct MultiplexedConnection {
    sender: SendRequest<Full<Bytes>>,
    _task_guard: watch::Receiver<()>,
}

/// Cancels its tasks when the channel's receiver is dropped.
#[derive(Clone)]
struct GuardedExecutor(watch::Sender<()>);

impl<F: Future<Output: Send> + Send + 'static> Executor<F> for GuardedExecutor {
    fn execute(&self, task: F) {
        let guard = self.0.clone();
        tokio::spawn(async move {
            tokio::select! {
                _ = task => {}
                () = guard.closed() => {}
            }
        });
    }
}

impl MultiplexedConnection {
    /// Adds the bytes that it receives, after decryption, to `received_bytes`.
    pub async fn open(
        relay: &RelayDescriptor,
        proxy: Option<&str>,
        received_bytes: Arc<AtomicU64>,
    ) -> Result<Self, ConnectionError> {
        let options = ConnectOptions { is_bulk: true, ..Default::default() };
        let stream = connect_tls(relay, proxy, options).await?;
        let stream = InspectReader::new(stream, move |bytes: &[u8]| {
            received_bytes.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        });
        let (guard, _task_guard) = watch::channel(());
        let executor = GuardedExecutor(guard);
        let (sender, connection) = Builder::new(executor.clone())
            .timer(TokioTimer::new())
            .keep_alive_interval(PING_INTERVAL)
            .keep_alive_timeout(if proxy.is_some() { PROXY_PING_TIMEOUT } else { PING_TIMEOUT })
            .initial_max_send_streams(usize::MAX)
            // The frames that are in flight for a cancelled request must not count as errors.
            .max_concurrent_reset_streams(usize::MAX)
            .initial_stream_window_size(MAX_REPLY_BYTES as u32)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .handshake(TokioIo::new(stream))
            .await?;
        executor.execute(connection);
        Ok(Self { sender, _task_guard })
    }

    pub async fn post(
        &self,
        path: &str,
        body: Bytes,
    ) -> Result<Response<Incoming>, ConnectionError> {
        let request = Request::post(format!("https://qmix{path}")).body(Full::new(body));
        let request = request.map_err(|error| ConnectionError::Http(error.into()))?;
        Ok(self.sender.clone().send_request(request).await?)
    }
}

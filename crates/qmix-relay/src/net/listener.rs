//! Listening sockets with a cap on concurrent connections.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use socket2::Type;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::watch;
use tokio::task::{AbortHandle, JoinSet};

use super::dual_stack::bind_dual_stack;
use super::eviction::EvictionQueue;

/// The kernel lowers this to `net.core.somaxconn`.
const BACKLOG_LENGTH: u32 = 65_535;
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(50);

pub fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = TcpSocket::from_std_stream(bind_dual_stack(address, Type::STREAM)?.into());
    // Accepted sockets inherit the option.
    socket.set_nodelay(true)?;
    socket.listen(BACKLOG_LENGTH)
}

/// Exempts one connection from eviction at the cap.
#[derive(Clone, Default)]
pub struct EvictionLock(watch::Sender<()>);

impl EvictionLock {
    /// The exemption lasts until every guard is dropped. A client must not control for how long.
    pub fn acquire_guard(&self) -> impl Send + use<> {
        self.0.subscribe()
    }

    fn is_held(&self) -> bool {
        !self.0.is_closed()
    }
}

/// Runs `serve` for each connection. At `max_connection_count` it closes the first connection of
/// an [`EvictionQueue`] whose [`EvictionLock`] is not held, or else the new one.
pub async fn accept_connections<F: Future<Output = ()> + Send + 'static>(
    listener: TcpListener,
    max_connection_count: usize,
    get_quota: impl Fn(IpAddr) -> usize,
    serve: impl Fn(TcpStream, SocketAddr, EvictionLock) -> F,
) {
    let mut tasks = JoinSet::new();
    let mut connections = EvictionQueue::<(AbortHandle, EvictionLock)>::new();
    loop {
        tokio::select! {
            biased;
            Some(result) = tasks.join_next() => match result {
                Ok(key) => drop(connections.remove_item(key)),
                Err(error) if error.is_panic() => {
                    connections.remove_matching_items(|(task, _)| task.id() == error.id());
                }
                Err(_) => {}
            },
            result = listener.accept() => match result {
                Ok((stream, address)) => {
                    if connections.count_items() >= max_connection_count {
                        let evicted = connections.evict_item(|(_, lock)| !lock.is_held());
                        let Some((task, _)) = evicted else { continue };
                        task.abort();
                    }
                    let lock = EvictionLock::default();
                    // Boxing keeps the large future from being copied into the task.
                    let connection = Box::pin(serve(stream, address, lock.clone()));
                    connections.insert_item(address.ip(), get_quota(address.ip()), |key| {
                        let task = tasks.spawn(async move {
                            connection.await;
                            key
                        });
                        (task, lock)
                    });
                }
                Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
                Err(error) => {
                    tracing::warn!("cannot accept a connection: {error}");
                    tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
                }
            },
        }
    }
}

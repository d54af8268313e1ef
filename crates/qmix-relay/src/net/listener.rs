//! Listening sockets with a cap on concurrent connections.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::JoinSet;

/// The kernel lowers this to `net.core.somaxconn`.
const BACKLOG_LENGTH: u32 = 65_535;
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(50);

pub fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    // Accepted sockets inherit the option.
    socket.set_nodelay(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG_LENGTH)
}

/// Runs `serve` for each connection. At `max_connection_count` it
/// closes the oldest connection, so that idle clients cannot lock out new ones.
pub async fn accept_connections<F: Future<Output = ()> + Send + 'static>(
    listener: TcpListener,
    max_connection_count: usize,
    serve: impl Fn(TcpStream, SocketAddr) -> F,
) {
    let mut tasks = JoinSet::new();
    let mut abort_handles = BTreeMap::new();
    let mut next_index = 0u64;
    loop {
        tokio::select! {
            biased;
            Some(result) = tasks.join_next() => match result {
                Ok(index) => drop(abort_handles.remove(&index)),
                Err(error) if error.is_panic() => {
                    abort_handles.retain(|_, task: &mut tokio::task::AbortHandle| task.id() != error.id());
                }
                Err(_) => {}
            },
            result = listener.accept() => match result {
                Ok((stream, address)) => {
                    if abort_handles.len() >= max_connection_count
                        && let Some((_, oldest)) = abort_handles.pop_first()
                    {
                        oldest.abort();
                    }
                    // Boxing keeps the large future from being copied into the task.
                    let (index, connection) = (next_index, Box::pin(serve(stream, address)));
                    let task = tasks.spawn(async move {
                        connection.await;
                        index
                    });
                    abort_handles.insert(index, task);
                    next_index += 1;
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

//! The connections on which a member receives messages.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use qmix_client::tls::extract_signing_key;
use qmix_protocol::{CascadeId, Message};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;

use super::wire::{
    ACCEPTED, Class, HANDSHAKE_TIMEOUT, HELLO_BYTES, Hello, LENGTH_PREFIX_BYTES, MAX_POOL_SIZE,
    configure_socket,
};
use super::{Link, Transport};
use crate::Direction;
use crate::net::listener::accept_connections;

/// Enough for the pools of all peers to connect at once.
const MAX_HANDSHAKE_COUNT: usize = 1024;
/// The time for a frame's body, and the longest silence on a control connection.
const READ_TIMEOUT: Duration = Duration::from_secs(30);
/// rustls reads 4 KiB at a time, so this buffer saves most system calls.
const READ_BUFFER_BYTES: usize = 64 << 10;
/// The memory that a queued message takes beyond its encoding.
const MESSAGE_OVERHEAD_BYTES: usize = size_of::<Message>();

type PeerStream = TlsStream<BufReader<TcpStream>>;

/// Accepts connections from the peers of every cascade that `find_transport` knows.
pub async fn serve_peers(
    listener: TcpListener,
    acceptor: TlsAcceptor,
    find_transport: impl Fn(CascadeId) -> Option<Arc<Transport>> + Clone + Send + Sync + 'static,
) {
    if let Err(error) = qmix_client::connection::enlarge_receive_buffer(&listener) {
        tracing::warn!("cannot set the receive buffer for peers: {error}");
    }
    let serve = |stream, _| {
        let (acceptor, find_transport) = (acceptor.clone(), find_transport.clone());
        async move {
            // The port is public, so a failure may concern a client and is not logged.
            let _ = timeout(HANDSHAKE_TIMEOUT, accept_peer(stream, acceptor, find_transport)).await;
        }
    };
    accept_connections(listener, MAX_HANDSHAKE_COUNT, serve).await;
}

async fn accept_peer(
    stream: TcpStream,
    acceptor: TlsAcceptor,
    find_transport: impl Fn(CascadeId) -> Option<Arc<Transport>>,
) -> Option<()> {
    let stream = BufReader::with_capacity(READ_BUFFER_BYTES, stream);
    let mut stream = acceptor.accept(stream).await.ok()?;
    // rustls checks the protocol version only if the client names one.
    stream.get_ref().1.alpn_protocol()?;
    let signing_key = extract_signing_key(stream.get_ref().1.peer_certificates()?.first()?).ok()?;
    let mut hello = [0; HELLO_BYTES];
    stream.read_exact(&mut hello).await.ok()?;
    let Hello { cascade, class } = borsh::from_slice(&hello).ok()?;
    let transport = find_transport(cascade)?;
    let link = transport.links.values().find(|link| link.signing_key == signing_key)?;
    link.check_open(Direction::Inbound).ok()?;
    configure_socket(stream.get_ref().0.get_ref(), class).ok()?;
    link.start_reader(stream, class);
    Some(())
}

impl Link {
    /// Closes the peer's oldest connection of `class` if it has too many.
    fn start_reader(self: &Arc<Self>, mut stream: PeerStream, class: Class) {
        let readers = &mut self.readers.lock()[class as usize];
        readers.retain(|reader| !reader.is_finished());
        let max_count = if class == Class::Control { 1 } else { MAX_POOL_SIZE };
        let replaced = if readers.len() >= max_count { readers.pop_front() } else { None };
        replaced.iter().for_each(JoinHandle::abort);
        let link = self.clone();
        readers.push_back(self.scope.spawn_task(async move {
            // Control messages stay in order because the old reader ends first.
            if let Some(replaced) = replaced {
                let _ = replaced.await;
            }
            let Err(error) = link.read_messages(&mut stream, class).await;
            if error.kind() == io::ErrorKind::InvalidData {
                link.services.metrics.invalid_frames.inc();
            }
            tracing::debug!("a {class:?} connection from relay {:?} ended: {error}", link.name);
        }));
    }

    async fn read_messages(&self, stream: &mut PeerStream, class: Class) -> io::Result<Infallible> {
        stream.write_u8(ACCEPTED).await?;
        stream.flush().await?;
        if class == Class::Control {
            // The peer has restarted or dropped messages, which may include replies.
            self.peer_seen.notify_one();
            self.loss.notify_one();
        }
        loop {
            let length = match class {
                Class::Control => timeout(READ_TIMEOUT, stream.read_u32_le()).await??,
                Class::Bulk => stream.read_u32_le().await?,
            } as usize;
            self.check_open(Direction::Inbound)?;
            if length > 0 {
                self.read_message(stream, class, length).await?;
            }
        }
    }

    async fn read_message(
        &self,
        stream: &mut PeerStream,
        class: Class,
        length: usize,
    ) -> io::Result<()> {
        let build_error = |message| io::Error::new(io::ErrorKind::InvalidData, message);
        let max_bytes = class.get_max_message_bytes();
        if length > max_bytes {
            return Err(build_error(format!(
                "a frame has {length} bytes; the limit is {max_bytes}"
            )));
        }
        let budget = self.budgets[class as usize].clone();
        let permit = budget.acquire_many_owned((length + MESSAGE_OVERHEAD_BYTES) as u32).await;
        let permit = permit.expect("the semaphore is never closed");
        let mut frame = Vec::with_capacity(length);
        let mut body = stream.take(length as u64);
        let read_body = async {
            while frame.len() < length {
                if body.read_buf(&mut frame).await? == 0 {
                    return Err(io::Error::from(io::ErrorKind::UnexpectedEof));
                }
            }
            Ok(())
        };
        timeout(READ_TIMEOUT, read_body).await??;
        self.services.metrics.received_bytes.inc_by((LENGTH_PREFIX_BYTES + length) as u64);
        let message = borsh::from_slice(&frame).map_err(|error| build_error(error.to_string()))?;
        drop(frame);
        if Class::classify(&message) != class {
            return Err(build_error(format!("a message is not of class {class:?}")));
        }
        self.services.shaper.wait_for_bandwidth(Direction::Inbound, class, length).await;
        self.inputs.push_message(self.peer, message, permit);
        Ok(())
    }
}

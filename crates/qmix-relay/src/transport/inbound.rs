//! The connections on which a member receives messages.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use qmix_client::tls::extract_signing_key;
use qmix_protocol::CascadeId;
use quinn::{Connection, RecvStream, SendStream};
use rustls::pki_types::CertificateDer;
use tokio::io::AsyncReadExt;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use super::connection::OwnedConnection;
use super::endpoint::PeerPort;
use super::wire::{
    Class, FrameHeader, FrameKind, build_invalid_data_error, decode_body, read_array,
};
use super::{Link, Transport};
use crate::net::eviction::EvictionQueue;
use crate::runtime::scope::Scope;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// A further handshake evicts another one, so that idle clients cannot lock out peers.
const MAX_HANDSHAKE_COUNT: usize = 1024;
/// A further handshake starts only after its client has shown that its address is not forged.
const MAX_UNVALIDATED_HANDSHAKE_COUNT: usize = 64;
/// The bulk messages that one peer may have in flight.
const MAX_BULK_STREAM_COUNT: u32 = 2048;

/// Accepts connections from the peers of every cascade that `find_transport` knows.
pub async fn serve_peers(
    scope: Scope,
    PeerPort { endpoint, runtime }: PeerPort,
    find_transport: impl Fn(CascadeId) -> Option<Arc<Transport>> + Clone + Send + Sync + 'static,
) {
    let mut handshakes = EvictionQueue::<AbortOnDropHandle<_>>::new();
    while let Some(incoming) = endpoint.accept().await {
        handshakes.remove_matching_items(AbortOnDropHandle::is_finished);
        if handshakes.count_items() >= MAX_UNVALIDATED_HANDSHAKE_COUNT && incoming.may_retry() {
            incoming.retry().expect("may_retry returned true");
            continue;
        }
        if handshakes.count_items() >= MAX_HANDSHAKE_COUNT {
            handshakes.evict_item(|_| true);
        }
        let address = incoming.remote_address().ip();
        // The port is public, so a failure may concern a client and is not logged.
        let Ok(connecting) = runtime.start_connection(|| incoming.accept()) else { continue };
        let find_transport = find_transport.clone();
        let handshake = timeout(HANDSHAKE_TIMEOUT, async move {
            accept_peer(connecting.await.ok()?, find_transport).await
        });
        let task = scope.spawn_task(async { _ = handshake.await });
        handshakes.insert_item(address, 0, |_| AbortOnDropHandle::new(task));
    }
}

async fn accept_peer(
    connection: OwnedConnection,
    find_transport: impl Fn(CascadeId) -> Option<Arc<Transport>>,
) -> Option<()> {
    let certificates = connection.peer_identity()?.downcast::<Vec<CertificateDer>>().ok()?;
    let signing_key = extract_signing_key(certificates.first()?).ok()?;
    let (keys, mut frames) = connection.accept_bi().await.ok()?;
    let cascade = CascadeId(u32::from_le_bytes(read_array(&mut frames).await.ok()?));
    let transport = find_transport(cascade)?;
    let link = transport.links.values().find(|link| link.signing_key == signing_key)?;
    // The member is suspended during a write error, so its messages would accumulate.
    (!link.services.disk.has_write_error()).then(|| link.start_reader(connection, keys, frames))
}

struct Frame {
    kind: FrameKind,
    body: Vec<u8>,
    permit: OwnedSemaphorePermit,
}

impl Link {
    /// Closes the peer's previous connection.
    fn start_reader(
        self: &Arc<Self>,
        connection: OwnedConnection,
        keys: SendStream,
        frames: RecvStream,
    ) {
        let scope = self.scope.with_runtime(&self.services.link_threads.inbound);
        let mut reader = self.reader.lock();
        let (link, replaced) = (self.clone(), reader.take().inspect(|reader| reader.abort()));
        *reader = Some(scope.spawn_task(async move {
            // Control messages stay in order because the old reader ends first.
            if let Some(replaced) = replaced {
                let _ = replaced.await;
            }
            link.budget.acquire_window().await;
            connection.set_receive_window(link.budget.window_bytes.into());
            connection.set_max_concurrent_uni_streams(MAX_BULK_STREAM_COUNT.into());
            // The peer has restarted or dropped messages, which may include replies.
            link.peer_seen.notify_waiters();
            link.loss.notify_one();
            let parity = &link.services.parity;
            let Err(error) = tokio::select! {
                never = parity.repair_connection(&connection, link.budget.bulk_rate) => Ok(never),
                result = link.read_control_stream(keys, frames) => result,
                result = link.read_bulk_streams(&connection) => result,
            };
            if error.kind() == io::ErrorKind::InvalidData {
                link.services.metrics.invalid_frames.inc();
            }
            tracing::debug!("the connection from relay {:?} ended: {error}", link.name);
        }));
    }

    async fn read_control_stream(
        &self,
        mut keys: SendStream,
        mut frames: RecvStream,
    ) -> io::Result<Infallible> {
        loop {
            let key = (self.services.generate_key)(None);
            keys.write_all(&key.get_public().0).await?;
            let mut frame = self.read_frame(&mut frames, Class::Control).await?;
            while frame.kind != FrameKind::Sealed {
                self.deliver_frame(frame, Class::Control)?;
                frame = self.read_frame(&mut frames, Class::Control).await?;
            }
            frame.body = key.open_message(frame.body).map_err(build_invalid_data_error)?;
            self.deliver_frame(frame, Class::Control)?;
        }
    }

    async fn read_bulk_streams(&self, connection: &Connection) -> io::Result<Infallible> {
        let mut readers = FuturesUnordered::new();
        loop {
            tokio::select! {
                stream = connection.accept_uni() => {
                    readers.push(self.read_bulk_stream(stream?));
                }
                Some(result) = readers.next() => result?,
            }
        }
    }

    async fn read_bulk_stream(&self, mut stream: RecvStream) -> io::Result<()> {
        let frame = self.read_frame(&mut stream, Class::Bulk).await?;
        self.deliver_frame(frame, Class::Bulk)?;
        // Dropping a stream before its end would make the peer reset it.
        stream.read_chunk(1, true).await?;
        Ok(())
    }

    /// Waits while the peer is over its budget.
    async fn read_frame(&self, stream: &mut RecvStream, class: Class) -> io::Result<Frame> {
        let header = read_array::<{ FrameHeader::BYTE_COUNT }>(stream).await?;
        let FrameHeader { kind, body_length } = borsh::from_slice(&header)?;
        let (length, max_bytes) = (body_length as usize, class.get_max_message_bytes());
        if length > max_bytes {
            let message = format!("a frame has {length} bytes; the limit is {max_bytes}");
            return Err(build_invalid_data_error(message));
        }
        if self.budget.is_exhausted(class) {
            self.services.metrics.throttled_frames.inc();
        }
        let permit = self.budget.acquire_frame(class, length).await;
        let mut body = Vec::with_capacity(length);
        let mut reader = stream.take(body_length.into());
        while body.len() < length {
            if reader.read_buf(&mut body).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        self.services.metrics.received_bytes.inc_by((FrameHeader::BYTE_COUNT + length) as u64);
        Ok(Frame { kind, body, permit })
    }

    fn deliver_frame(&self, frame: Frame, class: Class) -> io::Result<()> {
        let message = decode_body(frame.body.into())?;
        let kind = if message.has_secrets() { FrameKind::Sealed } else { FrameKind::Plain };
        if Class::classify(&message) != class || frame.kind != kind {
            return Err(build_invalid_data_error("a message is in the wrong kind of frame"));
        }
        self.inputs.push_message(self.peer, message, frame.permit);
        Ok(())
    }
}

//! The connection that carries a member's messages to one peer. Its lifetime is a session.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use qmix_crypto::OneTimePublicKey;
use qmix_protocol::context::encode;
use qmix_protocol::message::queue::QueuedMessage;
use qmix_protocol::transfer::ObjectId;
use qmix_protocol::{Input, Message};
use quinn::{Connection, RecvStream, SendStream};
use tokio::time::{Instant, sleep, timeout};

use super::Link;
use super::endpoint::OutgoingConnection;
use super::send_queue::Priority;
use super::wire::{Class, FrameHeader, FrameKind, encode_frame, read_array};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
const MIN_RECONNECT_DELAY: Duration = Duration::from_millis(50);
const MAX_RECONNECT_DELAY: Duration = Duration::from_secs(1);
/// A peer that reconnects repeatedly makes the member resend its state at most this often.
const MIN_SIGNAL_INTERVAL: Duration = Duration::from_millis(500);
/// Within a connection, streams with a higher value go first.
const CONTROL_PRIORITY: i32 = 2;
const BLOCK_PRIORITY: i32 = 1;

/// A change to a link's send queues.
pub enum Command {
    Send(Message),
    CancelShards(ObjectId),
}

struct ControlStream {
    frames: SendStream,
    keys: RecvStream,
    /// The peer's latest key, unless it has been used.
    unused_key: Option<OneTimePublicKey>,
}

impl Link {
    /// Drops `command` if there is no session. Never blocks.
    pub(super) fn submit_command(&self, command: Command) {
        match command {
            _ if !self.is_connected.load(Ordering::SeqCst) => {}
            Command::Send(message) => self.enqueue_message(message),
            Command::CancelShards(object) => {
                self.queues[Class::Bulk as usize].remove_shards(object);
                // The link may have changed its traffic class while the scheduler looked at it.
                self.services.uplink.readiness.notify_one();
            }
        }
    }

    fn enqueue_message(&self, message: Message) {
        let class = Class::classify(&message);
        let encoded_length = borsh::object_length(&message).unwrap_or(usize::MAX);
        let max_bytes = class.get_max_message_bytes();
        if encoded_length > max_bytes {
            tracing::error!(
                "dropping a {class:?} message of {encoded_length} bytes; the limit is {max_bytes}"
            );
            return;
        }
        let queue = &self.queues[class as usize];
        if queue.push_message(QueuedMessage { message, encoded_length }) {
            if class == Class::Bulk {
                self.services.uplink.readiness.notify_one();
            }
            return;
        }
        self.services.metrics.queue_overflows.inc();
        if class == Class::Control {
            // No later message may follow the gap in the same session.
            self.is_connected.store(false, Ordering::SeqCst);
            self.overflow.notify_waiters();
        } else {
            queue.clear();
            self.loss.notify_one();
        }
    }

    /// Returns the priority of the next bulk message, if the connection can take it now.
    pub(super) fn get_ready_priority(&self) -> Option<Priority> {
        let is_ready = self.backlog.is_low() && self.released.get_first_priority().is_none();
        let priority =
            is_ready.then(|| self.queues[Class::Bulk as usize].get_first_priority())??;
        Some(if self.priority_limit.is_ready() { priority } else { Priority::Repeat })
    }

    /// Lets the connection send the next bulk message, and returns its length.
    pub(super) fn release_bulk_message(&self) -> Option<usize> {
        let queued = self.queues[Class::Bulk as usize].pop_message()?;
        let byte_count = queued.encoded_length;
        if !queued.message.is_repeat() {
            self.priority_limit.try_charge_bytes(byte_count);
        }
        self.released.push_message(queued);
        Some(byte_count)
    }

    /// Gives the member an [`Input::Connected`] after each possible loss.
    pub(super) async fn signal_losses(self: Arc<Self>) {
        loop {
            self.loss.notified().await;
            // Without a session, the next one signals.
            if self.is_connected.load(Ordering::SeqCst) {
                self.inputs.push_local(Input::Connected(self.peer));
                sleep(MIN_SIGNAL_INTERVAL).await;
            }
        }
    }

    pub(super) async fn maintain_session(self: Arc<Self>) {
        let mut delay = MIN_RECONNECT_DELAY;
        loop {
            let start = Instant::now();
            let Err(error) = self.run_session().await;
            self.is_connected.store(false, Ordering::SeqCst);
            self.clear_queues();
            if self.last_error.lock().replace(format!("{error:#}")).is_none() {
                tracing::info!("no link to relay {:?}: {error:#}", self.name);
            }
            if start.elapsed() > MAX_RECONNECT_DELAY {
                delay = MIN_RECONNECT_DELAY;
            }
            sleep(MIN_RECONNECT_DELAY).await;
            let _ = timeout(delay - MIN_RECONNECT_DELAY, self.peer_seen.notified()).await;
            delay = (2 * delay).min(MAX_RECONNECT_DELAY);
        }
    }

    async fn run_session(&self) -> Result<Infallible> {
        let address = self.address.lock().clone();
        let (connection, control) = (timeout(CONNECT_TIMEOUT, self.open_session(&address)).await)
            .map_err(|_| anyhow!("no answer from UDP address {address}"))??;
        let overflow = self.overflow.notified();
        self.clear_queues();
        self.is_connected.store(true, Ordering::SeqCst);
        self.loss.notify_one();
        self.services.metrics.sessions.inc();
        *self.last_error.lock() = None;
        tracing::debug!("linked to relay {:?}, round trip {:?}", self.name, connection.rtt());
        tokio::select! {
            biased;
            error = connection.closed() => Err(error.into()),
            () = overflow => Err(anyhow!("the peer does not read its messages")),
            result = connection.parity.protect_connection(&connection) => Ok(result?),
            result = self.write_control_messages(control) => result,
            result = self.write_bulk_messages(&connection) => result,
        }
    }

    fn clear_queues(&self) {
        self.queues.iter().chain([&self.released]).for_each(|queue| queue.clear());
        self.backlog.clear();
    }

    async fn open_session(&self, address: &str) -> Result<(OutgoingConnection, ControlStream)> {
        // A handshake is retransmitted at growing intervals, so a second one starts when the peer
        // shows that it is back.
        let connect_when_seen = async {
            self.peer_seen.notified().await;
            self.open_connection(address).await
        };
        let connection = tokio::select! {
            result = self.open_connection(address) => result?,
            result = connect_when_seen => result?,
        };
        let (mut frames, mut keys) = connection.open_bi().await?;
        frames.set_priority(CONTROL_PRIORITY)?;
        frames.write_all(&encode(&self.cascade)).await?;
        let key = read_array(&mut keys).await.ok().with_context(|| {
            format!(
                "the peer does not accept this relay in cascade {}, or cannot write to its disk",
                self.cascade
            )
        })?;
        Ok((connection, ControlStream { frames, keys, unused_key: Some(OneTimePublicKey(key)) }))
    }

    /// Tries all IP addresses of `address` at once.
    async fn open_connection(&self, address: &str) -> Result<OutgoingConnection> {
        let connect = |address| Box::pin(self.connect_to(address));
        let handshakes: Vec<_> = tokio::net::lookup_host(address).await?.map(connect).collect();
        anyhow::ensure!(!handshakes.is_empty(), "{address} has no IP address");
        futures_util::future::select_ok(handshakes).await.map(|(connection, _)| connection)
    }

    /// Sends no faster than the peer reads, which also bounds the replies that its requests cause.
    async fn write_control_messages(&self, mut stream: ControlStream) -> Result<Infallible> {
        loop {
            let queued = self.queues[Class::Control as usize].wait_for_message().await;
            let frame_length = FrameHeader::BYTE_COUNT + queued.encoded_length;
            self.control_limit.acquire_bytes(frame_length).await;
            self.services.uplink.charge_bytes(frame_length);
            self.services.metrics.sent_bytes.inc_by(frame_length as u64);
            if queued.message.has_secrets() {
                self.write_sealed_frame(&mut stream, queued.message).await?;
            } else {
                let frame = encode(&(FrameKind::Plain, encode(&queued.message)));
                stream.frames.write_all(&frame).await?;
            }
        }
    }

    /// TLS keys last as long as their connection, so secrets get a key that both ends erase at once.
    async fn write_sealed_frame(&self, stream: &mut ControlStream, message: Message) -> Result<()> {
        let recipient = match stream.unused_key.take() {
            Some(key) => key,
            None => {
                OneTimePublicKey(timeout(CONNECT_TIMEOUT, read_array(&mut stream.keys)).await??)
            }
        };
        let key = (self.services.generate_key)(Some(recipient));
        let body = key.seal_message(recipient, &encode(&{ message }))?;
        Ok(stream.frames.write_all(&encode(&(FrameKind::Sealed, body))).await?)
    }

    async fn write_bulk_messages(&self, connection: &Connection) -> Result<Infallible> {
        loop {
            let QueuedMessage { message, encoded_length } = self.released.wait_for_message().await;
            let frame_length = (FrameHeader::BYTE_COUNT + encoded_length) as u64;
            self.backlog.add_bytes(frame_length);
            self.services.uplink.readiness.notify_one();
            let mut stream = connection.open_uni().await?;
            if message.get_shard_object().is_none() {
                stream.set_priority(BLOCK_PRIORITY)?;
            }
            stream.write_all_chunks(&mut encode_frame(message)).await?;
            stream.finish()?;
            self.services.metrics.sent_bytes.inc_by(frame_length);
        }
    }
}

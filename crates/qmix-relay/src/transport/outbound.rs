//! The connections that carry a member's messages to one peer.
//!
//! A session is one control connection and a pool of bulk connections. It ends with its control
//! connection, while a bulk connection is replaced by itself.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use borsh::BorshSerialize;
use qmix_client::tls::get_server_name;
use qmix_protocol::context::encode;
use qmix_protocol::transfer::ObjectId;
use qmix_protocol::{Input, Message};
use tokio::io::{AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_rustls::client::TlsStream;

use super::Link;
use super::send_queue::QueuedMessage;
use super::wire::{
    ACCEPTED, Class, HANDSHAKE_TIMEOUT, Hello, LENGTH_PREFIX_BYTES, MAX_POOL_SIZE, configure_socket,
};
use crate::Direction;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(4);
const MIN_RECONNECT_DELAY: Duration = Duration::from_millis(50);
const MAX_RECONNECT_DELAY: Duration = Duration::from_secs(1);
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(2);
/// A peer that reconnects repeatedly makes the member resend its state at most this often.
const MIN_SIGNAL_INTERVAL: Duration = Duration::from_millis(500);
/// Small messages are combined into writes of up to this size.
const MAX_COALESCED_BYTES: usize = 16 << 10;
/// With default kernel buffers a connection carries about 2.5 MB per round trip, so one connection
/// for each such part of the round trip gives a peer 70 MB/s.
const ROUND_TRIP_PER_CONNECTION: Duration = Duration::from_millis(36);
const MIN_POOL_SIZE: usize = 2;
/// Empty frames that a new bulk connection on a long link sends. They open its congestion window to
/// one chunk, which would otherwise cost the first batch four round trips in every transfer.
const WARM_UP_BYTES: usize = 256 << 10;
/// Empty frames that fill two TLS records. The receiver's TLS library decrypts in a buffer that
/// lasts as long as the connection, and short messages would never overwrite a secret there.
static SECRET_PADDING: [u8; 32 << 10] = [0; _];

/// A change to a link's send queues.
pub enum Command {
    Send(Message),
    CancelShards(ObjectId),
}

impl Link {
    /// Drops `command` if there is no session. Never blocks.
    pub(super) fn submit_command(&self, command: Command) {
        if !self.is_connected.load(Ordering::SeqCst) {
            return;
        }
        match self.services.shaper.draw_send_time(&self.name) {
            // The receiver ends first only when the member is stopping.
            Some(send_time) => drop(self.delay_line.send((send_time, command))),
            None => self.execute_command(command),
        }
    }

    /// Applies the development link delay ahead of the queues, where it occupies no connection.
    pub(super) async fn run_delay_line(
        self: Arc<Self>,
        mut commands: mpsc::UnboundedReceiver<(Instant, Command)>,
    ) {
        while let Some((send_time, command)) = commands.recv().await {
            if send_time > Instant::now() {
                sleep_until(send_time).await;
            }
            if self.is_connected.load(Ordering::SeqCst) {
                self.execute_command(command);
            }
        }
    }

    fn execute_command(&self, command: Command) {
        match command {
            Command::Send(message) => self.enqueue_message(message),
            Command::CancelShards(object) => {
                self.queues[Class::Bulk as usize].remove_shards(object)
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
            let message = error.to_string();
            if self.last_error.lock().replace(message).is_none() {
                tracing::info!("no link to relay {:?}: {error}", self.name);
            }
            if start.elapsed() > MAX_RECONNECT_DELAY {
                delay = MIN_RECONNECT_DELAY;
            }
            sleep(MIN_RECONNECT_DELAY).await;
            let _ = timeout(delay - MIN_RECONNECT_DELAY, self.peer_seen.notified()).await;
            delay = (2 * delay).min(MAX_RECONNECT_DELAY);
        }
    }

    async fn run_session(self: &Arc<Self>) -> io::Result<Infallible> {
        let (stream, round_trip) = self.open_connection(Class::Control).await?;
        let overflow = self.overflow.notified();
        self.clear_queues();
        self.is_connected.store(true, Ordering::SeqCst);
        self.loss.notify_one();
        self.services.metrics.sessions.inc();
        *self.last_error.lock() = None;
        tracing::debug!("linked to relay {:?}, round trip {round_trip:?}", self.name);
        let needed_count = round_trip.div_duration_f32(ROUND_TRIP_PER_CONNECTION).ceil() as usize;
        let pool_size =
            if self.is_upstream { 1 } else { needed_count.clamp(MIN_POOL_SIZE, MAX_POOL_SIZE) };
        let mut pool = JoinSet::new();
        for _ in 0..pool_size {
            pool.spawn(self.clone().maintain_bulk_connection(pool_size > MIN_POOL_SIZE));
        }
        tokio::select! {
            result = self.drive_connection(stream, Class::Control) => result,
            () = overflow => Err(io::Error::other("the peer does not read its messages")),
        }
    }

    fn clear_queues(&self) {
        self.queues.iter().for_each(|queue| queue.clear());
    }

    async fn maintain_bulk_connection(self: Arc<Self>, is_long_link: bool) {
        loop {
            if let Ok((mut stream, _)) = self.open_connection(Class::Bulk).await
                && (!is_long_link || self.warm_up(&mut stream).await.is_ok())
            {
                let Err(error) = self.drive_connection(stream, Class::Bulk).await;
                tracing::debug!("a bulk connection to relay {:?} failed: {error}", self.name);
                self.loss.notify_one();
            }
            sleep(MAX_RECONNECT_DELAY).await;
        }
    }

    async fn warm_up(&self, stream: &mut TlsStream<TcpStream>) -> io::Result<()> {
        self.pacer.wait_for_capacity(Class::Bulk, WARM_UP_BYTES).await;
        stream.write_all(&vec![0; WARM_UP_BYTES]).await?;
        self.services.metrics.sent_bytes.inc_by(WARM_UP_BYTES as u64);
        stream.flush().await
    }

    /// Returns the connection and an estimate of its round-trip time.
    async fn open_connection(&self, class: Class) -> io::Result<(TlsStream<TcpStream>, Duration)> {
        self.check_open(Direction::Outbound)?;
        let address = self.address.lock().clone();
        let start = Instant::now();
        let stream = timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await??;
        let connect_duration = start.elapsed();
        configure_socket(&stream, class)?;
        let handshake = async {
            let mut stream = self.connector.connect(get_server_name(), stream).await?;
            let start = Instant::now();
            stream.write_all(&encode(&Hello { cascade: self.cascade, class })).await?;
            stream.flush().await?;
            if stream.read_u8().await.ok() != Some(ACCEPTED) {
                let message =
                    format!("the peer does not accept this relay in cascade {}", self.cascade);
                return Err(io::Error::other(message));
            }
            Ok((stream, connect_duration.min(start.elapsed())))
        };
        timeout(HANDSHAKE_TIMEOUT, Box::pin(handshake)).await?
    }

    async fn drive_connection(
        &self,
        stream: TlsStream<TcpStream>,
        class: Class,
    ) -> io::Result<Infallible> {
        let (mut reader, mut writer) = tokio::io::split(stream);
        tokio::select! {
            biased;
            // The peer sends nothing, so a completed read means that the connection has ended.
            result = reader.read_u8() => Err(result.err().unwrap_or(io::ErrorKind::InvalidData.into())),
            result = self.write_messages(&mut writer, class) => result,
        }
    }

    async fn write_messages(
        &self,
        writer: &mut (impl AsyncWrite + Unpin),
        class: Class,
    ) -> io::Result<Infallible> {
        loop {
            let (frames, has_secrets) = self.collect_frames(class).await?;
            self.pacer.wait_for_capacity(class, frames.len()).await;
            self.services.shaper.wait_for_bandwidth(Direction::Outbound, class, frames.len()).await;
            self.check_open(Direction::Outbound)?;
            writer.write_all(&frames).await?;
            if has_secrets {
                writer.write_all(&SECRET_PADDING).await?;
            }
            writer.flush().await?;
            self.services.metrics.sent_bytes.inc_by(frames.len() as u64);
        }
    }

    /// Returns one or more encoded frames, and whether they hold secrets.
    async fn collect_frames(&self, class: Class) -> io::Result<(Vec<u8>, bool)> {
        let queue = &self.queues[class as usize];
        let first = match class {
            Class::Bulk => queue.wait_for_message().await,
            Class::Control => match timeout(HEARTBEAT_INTERVAL, queue.wait_for_message()).await {
                Ok(message) => message,
                Err(_) => return Ok((vec![0; LENGTH_PREFIX_BYTES], false)),
            },
        };
        let mut frames = Vec::with_capacity(LENGTH_PREFIX_BYTES + first.encoded_length);
        let (mut next, mut has_secrets) = (Some(first), false);
        while let Some(QueuedMessage { message, encoded_length }) = next {
            has_secrets |= message.has_secrets();
            (encoded_length as u32, message).serialize(&mut frames)?;
            next = queue.pop_message(MAX_COALESCED_BYTES.saturating_sub(frames.len()));
        }
        Ok((frames, has_secrets))
    }
}

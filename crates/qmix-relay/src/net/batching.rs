//! Joins a connection's consecutive transmissions into one system call.
//!
//! quinn passes at most ten datagrams at a time, and the kernel's cost and the receiver's wake-ups are
//! mostly per call.

use std::future::poll_fn;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use quinn::AsyncUdpSocket;
use quinn::udp::Transmit;
use tokio::sync::Notify;

use super::udp::{MAX_PAYLOAD_BYTES, SocketLayer};

/// [`Self::flush_batches`] must run while this socket is used.
pub struct BatchingSocket {
    socket: Arc<dyn AsyncUdpSocket>,
    batch: Mutex<Batch>,
    batch_started: Notify,
}

#[derive(Default)]
struct Batch {
    /// `None` while `contents` is empty.
    metadata: Option<Transmit<'static>>,
    contents: Vec<u8>,
}

impl BatchingSocket {
    pub fn new(socket: Arc<dyn AsyncUdpSocket>) -> Self {
        Self { socket, batch: Mutex::default(), batch_started: Notify::new() }
    }

    /// Sends each batch as soon as the connection has nothing to add to it.
    pub async fn flush_batches(self: Arc<Self>) {
        let mut poller = self.socket.clone().create_io_poller();
        loop {
            self.batch_started.notified().await;
            // Resumes after the other tasks that are ready.
            tokio::task::yield_now().await;
            while self.flush_batch(&mut self.batch.lock()).is_err() {
                let _ = poll_fn(|context| poller.as_mut().poll_writable(context)).await;
            }
        }
    }

    /// Fails, and keeps the batch, only if the socket's buffer is full.
    fn flush_batch(&self, batch: &mut Batch) -> io::Result<()> {
        let Some(metadata) = &batch.metadata else { return Ok(()) };
        match self.socket.try_send(&Transmit { contents: &batch.contents, ..*metadata }) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Err(error),
            // Another error loses the datagrams, as a network may.
            _ => batch.metadata = None,
        }
        batch.contents.clear();
        Ok(())
    }

    fn can_append(&self, batch: &Batch, transmit: &Transmit) -> bool {
        let get_key =
            |item: &Transmit| (item.destination, item.ecn, item.src_ip, item.segment_size);
        let byte_count = batch.contents.len() + transmit.contents.len();
        batch.metadata.as_ref().is_none_or(|metadata| get_key(metadata) == get_key(transmit))
            && byte_count <= MAX_PAYLOAD_BYTES.into()
            && transmit.segment_size.is_some_and(|segment_size| {
                batch.contents.len().is_multiple_of(segment_size)
                    && byte_count.div_ceil(segment_size) <= self.socket.max_transmit_segments()
            })
    }
}

impl SocketLayer for BatchingSocket {
    fn get_inner_socket(&self) -> &Arc<dyn AsyncUdpSocket> {
        &self.socket
    }

    fn send_batch(&self, transmit: &Transmit) -> io::Result<()> {
        let mut batch = self.batch.lock();
        if !self.can_append(&batch, transmit) {
            self.flush_batch(&mut batch)?;
        }
        if !self.can_append(&batch, transmit) {
            return self.socket.try_send(transmit);
        }
        batch.metadata.get_or_insert_with(|| {
            self.batch_started.notify_one();
            let Transmit { destination, ecn, segment_size, src_ip, .. } = *transmit;
            Transmit { destination, ecn, contents: &[], segment_size, src_ip }
        });
        batch.contents.extend_from_slice(transmit.contents);
        Ok(())
    }
}

//! Passes the writes of HTTPS connections through the uplink's scheduler.

use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::oneshot;

use super::{TrafficClass, TrafficQueue, Uplink};

/// A write of at most this length does not wait. Receipts and epoch keys are shorter.
const MAX_SHORT_WRITE_BYTES: usize = 8 << 10;
/// The most that a connection is granted before the other connections get a grant.
const MAX_GRANT_BYTES: usize = 128 << 10;
/// HTTP/2 writes 16 KiB at a time, so a grant is twice as long as one that was used within this time.
const GRANT_GROWTH_DURATION: Duration = Duration::from_millis(100);

/// The length of each requested grant, and the sender that passes it to its connection.
#[derive(Default)]
pub(super) struct DownloadQueue(Mutex<VecDeque<(usize, oneshot::Sender<usize>)>>);

impl TrafficQueue for DownloadQueue {
    fn release_item(&self, class: TrafficClass) -> Option<usize> {
        let mut requests = (class == TrafficClass::Download).then(|| self.0.lock())?;
        // The request of a closed connection is dropped without a charge.
        std::iter::from_fn(|| requests.pop_front())
            .find_map(|(byte_count, sender)| sender.send(byte_count).ok().map(|()| byte_count))
    }
}

/// A client's connection, whose long writes wait for grants. It requests the next grant only after
/// it has written `granted_bytes`.
pub struct ScheduledStream<Stream> {
    stream: Stream,
    uplink: Arc<Uplink>,
    /// The bytes that are granted and not written.
    granted_bytes: usize,
    pending_grant: Option<oneshot::Receiver<usize>>,
    /// The time and the length of the latest grant.
    last_grant: Option<(Instant, usize)>,
}

impl Uplink {
    pub fn wrap_client_stream<Stream>(self: &Arc<Self>, stream: Stream) -> ScheduledStream<Stream> {
        ScheduledStream {
            stream,
            uplink: self.clone(),
            granted_bytes: 0,
            pending_grant: None,
            last_grant: None,
        }
    }
}

impl<Stream> ScheduledStream<Stream> {
    /// Waits until a part of a write of `length` bytes is granted.
    fn poll_grant(&mut self, context: &mut Context, length: usize) -> Poll<io::Result<()>> {
        if length <= MAX_SHORT_WRITE_BYTES && self.granted_bytes < length {
            self.uplink.charge_bytes(length - self.granted_bytes);
            self.granted_bytes = length;
        } else if self.granted_bytes == 0 && length > 0 {
            let grant = self.pending_grant.get_or_insert_with(|| {
                let (sender, receiver) = oneshot::channel();
                let recent_grant =
                    self.last_grant.filter(|(time, _)| time.elapsed() < GRANT_GROWTH_DURATION);
                let length = recent_grant.map_or(length, |(_, previous)| length.max(2 * previous));
                self.uplink.downloads.0.lock().push_back((length.min(MAX_GRANT_BYTES), sender));
                self.uplink.readiness.notify_one();
                receiver
            });
            self.granted_bytes = ready!(Pin::new(grant).poll(context)).map_err(io::Error::other)?;
            (self.pending_grant, self.last_grant) =
                (None, Some((Instant::now(), self.granted_bytes)));
        }
        Poll::Ready(Ok(()))
    }
}

impl<Stream: AsyncWrite + Unpin> AsyncWrite for ScheduledStream<Stream> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        ready!(self.poll_grant(context, slices.iter().map(|slice| slice.len()).sum()))?;
        let granted_slices = slices.iter().scan(self.granted_bytes, |remaining_bytes, slice| {
            let length = slice.len().min(*remaining_bytes);
            *remaining_bytes -= length;
            Some(IoSlice::new(&slice[..length]))
        });
        let granted_slices: Vec<_> = granted_slices.filter(|slice| !slice.is_empty()).collect();
        let length =
            ready!(Pin::new(&mut self.stream).poll_write_vectored(context, &granted_slices))?;
        self.granted_bytes -= length;
        Poll::Ready(Ok(length))
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

impl<Stream: AsyncRead + Unpin> AsyncRead for ScheduledStream<Stream> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

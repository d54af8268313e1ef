//! A client socket that sends as few IP packets as TLS over TCP allows. See `journal/gateway-packets.md`.
//!
//! Each acknowledgement travels with the next data or with the reset, and the handshake's last
//! message travels with the first request. A tip then takes 8 packets.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, BufWriter, ReadBuf};
use tokio::net::TcpStream;

/// Holds the handshake's last message and a request with a packet.
const BUFFER_BYTES: usize = 4096;

/// Makes Linux delay acknowledgements by up to 40 ms, which it does not do at the start of a
/// connection. The kernel clears the option when that time expires and when `socket` connects or listens.
pub fn delay_acknowledgements<'a>(socket: impl Into<SockRef<'a>>) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    socket.into().set_tcp_quickack(false)?;
    #[cfg(not(target_os = "linux"))]
    let _ = socket;
    Ok(())
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    /// The server has not answered the `ClientHello`.
    Hello,
    /// Writes belong to the handshake's last message, and a flush keeps them in the buffer.
    Finishing,
    /// The buffer waits for the first request.
    Idle,
    Open,
}

#[derive(Debug)]
pub(crate) struct CoalescingStream {
    writer: BufWriter<TcpStream>,
    phase: Phase,
}

impl CoalescingStream {
    pub fn new(socket: TcpStream) -> Self {
        Self { writer: BufWriter::with_capacity(BUFFER_BYTES, socket), phase: Phase::Hello }
    }

    /// Marks the next write as the first request.
    pub fn end_handshake(&mut self) {
        self.phase = Phase::Idle;
    }
}

impl AsyncRead for CoalescingStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.writer).poll_read(context, buffer))?;
        if self.phase == Phase::Hello {
            self.phase = Phase::Finishing;
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for CoalescingStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        if matches!(self.phase, Phase::Hello | Phase::Idle) {
            delay_acknowledgements(self.writer.get_ref())?;
        }
        if self.phase == Phase::Idle {
            self.phase = Phase::Open;
        }
        Pin::new(&mut self.writer).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        match self.phase {
            Phase::Finishing | Phase::Idle => Poll::Ready(Ok(())),
            Phase::Hello | Phase::Open => Pin::new(&mut self.writer).poll_flush(context),
        }
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.writer).poll_shutdown(context)
    }
}

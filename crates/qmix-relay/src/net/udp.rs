//! UDP sockets for QUIC.

use std::io::{self, IoSliceMut};
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::{Arc, Once};
use std::task::{Context, Poll};

use quinn::udp::{RecvMeta, Transmit};
use quinn::{AsyncUdpSocket, EndpointConfig, Runtime, TokioRuntime, UdpPoller};
use socket2::{SockRef, Type};

use super::dual_stack::bind_dual_stack;

/// The most that one system call sends or one receive buffer gets, as one datagram or as several.
pub const MAX_PAYLOAD_BYTES: u16 = 65_507;
/// The kernel drops what arrives beyond the buffer while the relay's threads wait for a core. It
/// lowers the size to `net.core.rmem_max` or `net.core.wmem_max`.
pub const UDP_BUFFER_BYTES: usize = 32 << 20;
pub const MIN_UDP_BUFFER_BYTES: usize = 4 << 20;

/// Returns the size of the smaller buffer.
pub fn enlarge_udp_buffers(socket: &std::net::UdpSocket) -> io::Result<usize> {
    let options = SockRef::from(socket);
    options.set_send_buffer_size(UDP_BUFFER_BYTES)?;
    options.set_recv_buffer_size(UDP_BUFFER_BYTES)?;
    get_min_buffer_bytes(&options)
}

fn get_min_buffer_bytes(options: &SockRef) -> io::Result<usize> {
    // Linux reports twice the size that was set, since it counts its own bookkeeping too.
    let divisor = if cfg!(target_os = "linux") { 2 } else { 1 };
    Ok(options.recv_buffer_size()?.min(options.send_buffer_size()?) / divisor)
}

pub fn bind_socket(address: SocketAddr) -> io::Result<Arc<dyn AsyncUdpSocket>> {
    let socket = bind_dual_stack(address, Type::DGRAM)?.into();
    let buffer_bytes = enlarge_udp_buffers(&socket)?;
    if buffer_bytes < MIN_UDP_BUFFER_BYTES {
        static WARNING: Once = Once::new();
        WARNING.call_once(|| {
            tracing::warn!(
                "a UDP buffer has only {buffer_bytes} bytes, so links will be slower; set \
                 net.core.rmem_max and net.core.wmem_max to {UDP_BUFFER_BYTES}"
            );
        });
    }
    Ok(build_layered_socket(Arc::new(LargeMtuSocket(TokioRuntime.wrap_udp_socket(socket)?))))
}

/// Returns `config` with receive buffers of [`MAX_PAYLOAD_BYTES`]. The kernel coalesces datagrams up
/// to that size, and truncates what exceeds the buffer.
pub fn enlarge_receive_buffers(mut config: EndpointConfig) -> EndpointConfig {
    config.max_udp_payload_size(MAX_PAYLOAD_BYTES).expect("the size is valid for UDP");
    config
}

/// quinn batches datagrams by their number, which exceeds [`MAX_PAYLOAD_BYTES`] on a path with jumbo
/// frames. This socket batches them by size.
struct LargeMtuSocket(Arc<dyn AsyncUdpSocket>);

impl SocketLayer for LargeMtuSocket {
    fn get_inner_socket(&self) -> &Arc<dyn AsyncUdpSocket> {
        &self.0
    }

    fn send_batch(&self, transmit: &Transmit) -> io::Result<()> {
        let Some(segment_size) = transmit.segment_size else { return self.0.try_send(transmit) };
        let batch_bytes = usize::from(MAX_PAYLOAD_BYTES) / segment_size * segment_size;
        // The kernel refuses a whole batch that exceeds the interface's MTU. quinn lowers its MTU only
        // if no short datagram is lost with the long ones, so a short last one goes separately.
        let full_bytes = transmit.contents.len() / segment_size * segment_size;
        let (full_datagrams, last_datagram) = transmit.contents.split_at(full_bytes);
        let batches = full_datagrams.chunks(batch_bytes).chain(last_datagram.chunks(segment_size));
        for (index, contents) in batches.enumerate() {
            let segment_size = (contents.len() > segment_size).then_some(segment_size);
            let result = self.0.try_send(&Transmit { contents, segment_size, ..*transmit });
            // After an error quinn repeats the whole transmission, so later batches count as lost.
            if index == 0 {
                result?;
            }
        }
        Ok(())
    }
}

/// Changes what another socket sends or receives.
pub trait SocketLayer: Send + Sync {
    fn get_inner_socket(&self) -> &Arc<dyn AsyncUdpSocket>;

    fn send_batch(&self, transmit: &Transmit) -> io::Result<()> {
        self.get_inner_socket().try_send(transmit)
    }

    fn create_poller(&self) -> Pin<Box<dyn UdpPoller>> {
        self.get_inner_socket().clone().create_io_poller()
    }

    fn poll_batches(
        &self,
        context: &mut Context,
        buffers: &mut [IoSliceMut<'_>],
        metadata: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        self.get_inner_socket().poll_recv(context, buffers, metadata)
    }
}

/// An endpoint on the result needs [`enlarge_receive_buffers`].
pub fn build_layered_socket(layer: Arc<dyn SocketLayer>) -> Arc<dyn AsyncUdpSocket> {
    Arc::new(LayeredSocket(layer))
}

#[derive(derive_more::Debug)]
#[debug("LayeredSocket({:?})", _0.get_inner_socket())]
struct LayeredSocket(Arc<dyn SocketLayer>);

impl AsyncUdpSocket for LayeredSocket {
    fn try_send(&self, transmit: &Transmit) -> io::Result<()> {
        self.0.send_batch(transmit)
    }

    fn poll_recv(
        &self,
        context: &mut Context,
        buffers: &mut [IoSliceMut<'_>],
        metadata: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        self.0.poll_batches(context, buffers, metadata)
    }

    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        self.0.create_poller()
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.0.get_inner_socket().local_addr()
    }

    fn max_transmit_segments(&self) -> usize {
        self.0.get_inner_socket().max_transmit_segments()
    }

    /// quinn sizes a receive buffer as this many of the endpoint's largest datagrams.
    fn max_receive_segments(&self) -> usize {
        1
    }

    fn may_fragment(&self) -> bool {
        self.0.get_inner_socket().may_fragment()
    }
}

#[cfg(test)]
mod tests {
    use parking_lot::Mutex;

    use super::*;

    const MTU: usize = 1252;

    /// Discards a batch with a datagram above `MTU`, as the kernel does, and records the other lengths.
    struct SmallMtuInterface(Arc<dyn AsyncUdpSocket>, Mutex<Vec<usize>>);

    impl SocketLayer for SmallMtuInterface {
        fn get_inner_socket(&self) -> &Arc<dyn AsyncUdpSocket> {
            &self.0
        }

        fn send_batch(&self, transmit: &Transmit) -> io::Result<()> {
            let datagram_bytes = transmit.segment_size.unwrap_or(transmit.contents.len());
            if datagram_bytes <= MTU {
                self.1.lock().extend(transmit.contents.chunks(datagram_bytes).map(<[u8]>::len));
            }
            Ok(())
        }
    }

    #[test]
    fn buffer_size_is_reported_as_it_was_set() {
        let socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        let options = SockRef::from(&socket);
        options.set_recv_buffer_size(50_000).unwrap();
        assert_eq!(get_min_buffer_bytes(&options).unwrap(), 50_000);
    }

    #[tokio::test]
    async fn short_datagram_is_not_lost_with_those_above_the_interfaces_mtu() {
        let destination = "127.0.0.1:0".parse().unwrap();
        for (segment_size, expected) in [(1400, &[200][..]), (1000, &[1000, 1000, 1000])] {
            let interface =
                Arc::new(SmallMtuInterface(bind_socket(destination).unwrap(), Mutex::default()));
            let socket = LargeMtuSocket(build_layered_socket(interface.clone()));
            let (contents, segment_size) = (&[0; 3000], Some(segment_size));
            socket
                .send_batch(&Transmit {
                    destination,
                    ecn: None,
                    contents,
                    segment_size,
                    src_ip: None,
                })
                .unwrap();
            assert_eq!(*interface.1.lock(), expected);
        }
    }
}

//! Sockets on which the wildcard address `[::]` receives both IPv4 and IPv6.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};

use rustix::io::Errno;
use socket2::{Domain, Socket, Type};

/// Overrides `net.ipv6.bindv6only`. On a kernel without IPv6, `[::]` means `0.0.0.0`.
pub fn bind_dual_stack(address: SocketAddr, socket_type: Type) -> io::Result<Socket> {
    let is_dual_stack = address.is_ipv6() && address.ip().is_unspecified();
    let socket = match Socket::new(Domain::for_address(address), socket_type, None) {
        Err(error) if is_dual_stack && Errno::from_io_error(&error) == Some(Errno::AFNOSUPPORT) => {
            return bind_dual_stack((Ipv4Addr::UNSPECIFIED, address.port()).into(), socket_type);
        }
        result => result?,
    };
    if is_dual_stack {
        socket.set_only_v6(false)?;
    }
    // For UDP, the option would let two relays bind one port.
    socket.set_reuse_address(socket_type == Type::STREAM)?;
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    Ok(socket)
}

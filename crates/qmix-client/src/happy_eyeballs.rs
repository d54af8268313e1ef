//! Connects to a name with several IP addresses, of which some may drop packets (RFC 8305).

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use tokio::time::timeout;

const ATTEMPT_DELAY: Duration = Duration::from_millis(250);

/// Returns the first successful result of `connect`, or else the last error. The next address is
/// tried after a failure or after [`ATTEMPT_DELAY`], while earlier attempts continue.
pub async fn connect_to_any<T, F: Future<Output = io::Result<T>>>(
    addresses: Vec<SocketAddr>,
    connect: impl Fn(SocketAddr) -> F,
) -> io::Result<T> {
    let mut addresses = interleave_families(addresses).into_iter();
    let mut attempts = FuturesUnordered::new();
    let mut last_error = io::ErrorKind::AddrNotAvailable.into();
    loop {
        attempts.extend(addresses.next().map(&connect));
        match timeout(ATTEMPT_DELAY, attempts.next()).await {
            Ok(Some(Ok(connection))) => return Ok(connection),
            Ok(Some(Err(error))) => last_error = error,
            Ok(None) => return Err(last_error),
            Err(_) => {}
        }
    }
}

/// Alternates between IPv4 and IPv6, and otherwise keeps the resolver's order.
fn interleave_families(addresses: Vec<SocketAddr>) -> Vec<SocketAddr> {
    let mut counts = [0, 0];
    let ranked = addresses.into_iter().map(|address| {
        let count = &mut counts[usize::from(address.is_ipv6())];
        *count += 1;
        (*count, address)
    });
    let mut ranked: Vec<_> = ranked.collect();
    ranked.sort_by_key(|&(rank, _)| rank);
    ranked.into_iter().map(|(_, address)| address).collect()
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;

    /// Port 1 drops packets, port 2 refuses, port 3 accepts late, and the others accept at once.
    async fn run_attempts(addresses: &str) -> (io::Result<u16>, Vec<u16>) {
        let ports = RefCell::new(Vec::new());
        let connect = |address: SocketAddr| {
            ports.borrow_mut().push(address.port());
            async move {
                match address.port() {
                    1 => std::future::pending().await,
                    2 => return Err(io::ErrorKind::ConnectionRefused.into()),
                    3 => tokio::time::sleep(3 * ATTEMPT_DELAY).await,
                    _ => {}
                }
                Ok(address.port())
            }
        };
        let addresses = addresses.split(' ').map(|text| text.parse().unwrap()).collect();
        (connect_to_any(addresses, connect).await, ports.take())
    }

    #[tokio::test]
    async fn first_working_address_wins_and_families_alternate() {
        for (addresses, expected_port, expected_attempts) in [
            ("[::1]:4 127.0.0.1:5", 4, &[4][..]),
            ("[::1]:1 [::1]:1 [::1]:1 127.0.0.1:4", 4, &[1, 4]),
            ("127.0.0.1:1 127.0.0.1:4 [::1]:2", 4, &[1, 2, 4]),
            ("[::1]:3 127.0.0.1:2", 3, &[3, 2]),
        ] {
            let (result, attempts) = run_attempts(addresses).await;
            assert_eq!((result.unwrap(), &attempts[..]), (expected_port, expected_attempts));
        }
        let (result, _) = run_attempts("[::1]:2 127.0.0.1:2").await;
        assert_eq!(result.unwrap_err().kind(), io::ErrorKind::ConnectionRefused);
    }
}

//! The `--host` argument.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::str::FromStr;

const MAX_LABEL_LENGTH: usize = 63;

/// A DNS name or IP address to which another process can connect.
#[derive(Clone, Debug)]
pub struct Host(url::Host);

impl FromStr for Host {
    type Err = &'static str;

    /// Accepts every notation that a resolver does, so `0` and `::ffff:0.0.0.0` are `0.0.0.0`.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        const MALFORMED: &str = "expected a DNS name or an IP address, not a URL or HOST:PORT";
        let host = text.parse().map(url::Host::Ipv6).or_else(|_| url::Host::parse(text));
        let host = match host.map_err(|_| MALFORMED)? {
            url::Host::Ipv6(ip) => ip.to_ipv4_mapped().map_or(url::Host::Ipv6(ip), url::Host::Ipv4),
            host => host,
        };
        let is_unreachable = match &host {
            url::Host::Domain(name) => {
                let is_label = |label: &str| {
                    (1..=MAX_LABEL_LENGTH).contains(&label.len())
                        && label.trim_matches('-') == label
                };
                return name
                    .split_terminator('.')
                    .all(is_label)
                    .then_some(Self(host))
                    .ok_or(MALFORMED);
            }
            // 224.0.0.0 and above are multicast, reserved or broadcast.
            url::Host::Ipv4(ip) => matches!(ip.octets()[0], 0 | 224..) || ip.is_link_local(),
            url::Host::Ipv6(ip) => {
                ip.is_unspecified() || ip.is_multicast() || ip.is_unicast_link_local()
            }
        };
        (!is_unreachable).then_some(Self(host)).ok_or(
            "others cannot connect to a wildcard, multicast, broadcast or link-local address; \
             expected the public name or address of this machine",
        )
    }
}

impl Host {
    pub fn format_address(&self, port: u16) -> String {
        format!("{}:{port}", self.0)
    }

    /// A public address may be translated, so only a loopback address is bound directly. A name
    /// may have addresses of both families, which `[::]` receives.
    pub fn get_listen_address(&self, port: u16) -> SocketAddr {
        let ip: IpAddr = match self.0 {
            url::Host::Ipv4(ip) if ip.is_loopback() => ip.into(),
            url::Host::Ipv6(ip) if ip.is_loopback() => ip.into(),
            url::Host::Ipv4(_) => Ipv4Addr::UNSPECIFIED.into(),
            url::Host::Domain(ref name) if name == "localhost" => Ipv4Addr::LOCALHOST.into(),
            _ => Ipv6Addr::UNSPECIFIED.into(),
        };
        SocketAddr::new(ip, port)
    }
}

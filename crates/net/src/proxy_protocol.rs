//! The header by which a balancer names a connection's client, in version 1 or 2 of the proxy protocol.
//!
//! The name groups [dials](crate::dials), and only among those of one sender. A service learns it only
//! from a [trusted](crate::Listener::trusts_balancers) balancer, for its logs. No right rests on it.

use std::net::{IpAddr, SocketAddr};
use std::str::FromStr;

use ipnet::IpNet;
use ppp::{HeaderResult, v1, v2};

use crate::dials::Numbering;

/// One address, such as `10.0.0.10`, or a network, such as `10.0.0.0/24`.
#[derive(Clone, Copy, Debug)]
pub struct Network(IpNet);

impl FromStr for Network {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let bare = text.trim().replace(['[', ']'], "");
        let address = bare.parse().map(|it: IpAddr| it.to_canonical().into());
        let network = address.or_else(|_| bare.parse()).map(Self);
        network.or(Err(
            "expected an IP address with no port, or a network such as 10.0.0.0/24".into(),
        ))
    }
}

impl Network {
    /// The two networks that hold every address.
    pub fn everywhere() -> Vec<Self> {
        vec![
            Self(IpNet::V4(Default::default())),
            Self(IpNet::V6(Default::default())),
        ]
    }

    pub(crate) fn contains(&self, address: IpAddr) -> bool {
        self.0.contains(&address)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Header {
    pub length: usize,
    /// A health check has none.
    pub client: Option<SocketAddr>,
    pub numbering: Option<Numbering>,
}

impl Header {
    /// The header that `bytes` start with.
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        Some(match HeaderResult::parse(bytes) {
            HeaderResult::V1(header) => {
                let header = header.ok()?;
                Self {
                    length: header.header.len(),
                    client: match header.addresses {
                        v1::Addresses::Tcp4(it) => Some((it.source_address, it.source_port).into()),
                        v1::Addresses::Tcp6(it) => Some((it.source_address, it.source_port).into()),
                        v1::Addresses::Unknown => None,
                    },
                    numbering: None,
                }
            }
            HeaderResult::V2(header) => {
                let header = header.ok()?;
                let mut extensions = header.tlvs().map_while(Result::ok);
                let id = extensions.find(|it| it.kind == u8::from(v2::Type::UniqueId));
                Self {
                    length: header.len(),
                    client: match header.addresses {
                        v2::Addresses::IPv4(it) => Some((it.source_address, it.source_port).into()),
                        v2::Addresses::IPv6(it) => Some((it.source_address, it.source_port).into()),
                        _ => None,
                    }
                    .filter(|_| header.command == v2::Command::Proxy),
                    numbering: id.and_then(|it| numbering(&it.value)),
                }
            }
        })
    }
}

/// The length of the header that `bytes` start with. It is public for the fuzz target.
pub fn proxy_header_length(bytes: &[u8]) -> Option<usize> {
    Header::parse(bytes).map(|header| header.length)
}

/// Reads the ID that deploy/haproxy.cfg gives a connection: `dial NUMBER LATEST OPEN`.
fn numbering(id: &[u8]) -> Option<Numbering> {
    let mut words = str::from_utf8(id).ok()?.strip_prefix("dial ")?.split(' ');
    let mut next = || words.next()?.parse().ok();
    Some(Numbering {
        number: next()?,
        latest: next()?,
        open: next()?,
    })
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    pub const TEXT: &[u8] = b"PROXY TCP4 10.1.2.3 10.0.0.10 40000 7420\r\n";
    pub const BINARY: &[u8] =
        b"\r\n\r\n\0\r\nQUIT\n\x21\x11\0\x0c\x0a\x01\x02\x03\x0a\0\0\x0a\x9c\x40\x1c\xfc";
    pub const CHECK: &[u8] = b"\r\n\r\n\0\r\nQUIT\n\x20\0\0\0";

    #[test]
    fn no_part_of_a_header_is_taken_for_one() {
        for header in [TEXT, BINARY, CHECK] {
            (0..header.len()).for_each(|length| assert_eq!(Header::parse(&header[..length]), None));
        }
    }
}

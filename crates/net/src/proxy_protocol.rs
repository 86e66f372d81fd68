//! The header by which a balancer names a connection's client, in version 1 or 2 of the proxy protocol.
//!
//! The name only orders [handshakes](crate::handshake_queue). It never reaches a service, so no right
//! can rest on it.

use std::io;
use std::net::IpAddr;
use std::str::FromStr;

use ipnet::IpNet;
use ppp::{HeaderResult, v1, v2};
use tokio::io::AsyncReadExt;

use crate::socket::Socket;

/// Several times what a cloud's balancer sends, with all its extensions.
const LONGEST_HEADER: usize = 1024;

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

/// The address that a connection from `peer` stands for. If `peer` is one of `balancers` and has sent a
/// header, this reads it. A balancer need not send one, so that caches can be prepared before it is.
pub(crate) async fn source(
    socket: &mut Socket,
    peer: IpAddr,
    balancers: &[Network],
) -> io::Result<IpAddr> {
    let peer = peer.to_canonical();
    if !balancers.iter().any(|network| network.0.contains(&peer)) {
        return Ok(peer);
    }
    // The protocol has the sender write the whole header at once.
    let mut first = vec![0; LONGEST_HEADER];
    let count = socket.peek(&mut first).await?;
    let (length, client) = parse(&first[..count]).unwrap_or_default();
    socket.read_exact(&mut first[..length]).await?;
    Ok(client.map_or(peer, |client| client.to_canonical()))
}

/// The length of the header that `bytes` start with, and the client, which a health check has not.
fn parse(bytes: &[u8]) -> Option<(usize, Option<IpAddr>)> {
    Some(match HeaderResult::parse(bytes) {
        HeaderResult::V1(header) => {
            let header = header.ok()?;
            let client = match header.addresses {
                v1::Addresses::Tcp4(it) => Some(it.source_address.into()),
                v1::Addresses::Tcp6(it) => Some(it.source_address.into()),
                v1::Addresses::Unknown => None,
            };
            (header.header.len(), client)
        }
        HeaderResult::V2(header) => {
            let header = header.ok()?;
            let client = match (header.command, header.addresses) {
                (v2::Command::Proxy, v2::Addresses::IPv4(it)) => Some(it.source_address.into()),
                (v2::Command::Proxy, v2::Addresses::IPv6(it)) => Some(it.source_address.into()),
                _ => None,
            };
            (header.len(), client)
        }
    })
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;
    use tokio::net::{TcpListener, TcpStream};

    use super::*;
    use crate::Limits;

    const TEXT: &[u8] = b"PROXY TCP4 10.1.2.3 10.0.0.10 40000 7420\r\n";
    const BINARY: &[u8] =
        b"\r\n\r\n\0\r\nQUIT\n\x21\x11\0\x0c\x0a\x01\x02\x03\x0a\0\0\x0a\x9c\x40\x1c\xfc";
    const CHECK: &[u8] = b"\r\n\r\n\0\r\nQUIT\n\x20\0\0\0";
    const HELLO: &[u8] = b"\x16\x03\x01";

    /// The source of a client that sends `bytes` from loopback, and those that are left to read.
    async fn hear(balancer: &str, bytes: &[u8]) -> (String, Vec<u8>) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let mut client = TcpStream::connect(address).await.unwrap();
        client.write_all(bytes).await.unwrap();
        drop(client);
        let (stream, peer) = listener.accept().await.unwrap();
        let (mut socket, mut rest) = (Socket::new(stream, 0, &Limits::OWN).unwrap(), Vec::new());
        let balancers = [balancer.parse().unwrap()];
        let source = source(&mut socket, peer.ip(), &balancers).await.unwrap();
        socket.read_to_end(&mut rest).await.unwrap();
        (source.to_string(), rest)
    }

    #[tokio::test]
    async fn a_header_is_believed_only_from_a_listed_address() {
        for (header, source) in [
            (TEXT, "10.1.2.3"),
            (BINARY, "10.1.2.3"),
            (CHECK, "127.0.0.1"),
            (b"", "127.0.0.1"),
        ] {
            for rest in [HELLO, b"POST / HTTP/1.1\r\n"] {
                let sent = [header, rest].concat();
                for listed in ["127.0.0.1", "127.0.0.0/8", "[::ffff:127.0.0.1]"] {
                    assert_eq!(hear(listed, &sent).await, (source.into(), rest.into()));
                }
                assert_eq!(hear("10.0.0.0/8", &sent).await, ("127.0.0.1".into(), sent));
            }
        }
    }

    #[test]
    fn no_part_of_a_header_is_taken_for_one() {
        for header in [TEXT, BINARY, CHECK] {
            (0..header.len()).for_each(|length| assert_eq!(parse(&header[..length]), None));
        }
    }
}

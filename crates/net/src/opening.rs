//! What a server learns from a connection's first packet, before it spends anything on it.

use std::io;
use std::net::SocketAddr;

use tokio::io::AsyncReadExt;

use crate::dials::{Dial, Origin};
use crate::proxy_protocol::{Header, Network};
use crate::socket::Socket;

/// Several times the header that a cloud's balancer sends, with all its extensions.
const LONGEST_HEADER: usize = 1024;
/// The first byte that a TLS client sends. No HTTP request starts with it.
const TLS_HANDSHAKE_RECORD: u8 = 22;

pub(crate) struct Opening {
    pub origin: Origin,
    /// Whether a balancer has sent a header, which need not name a client.
    pub is_proxied: bool,
    /// `None` if the client speaks plain text.
    pub dial: Option<Dial>,
}

impl Opening {
    /// If `peer` is one of `balancers` and has sent a header, this reads it. The client's own bytes stay
    /// in the kernel, so a dial that has to wait takes no buffer.
    pub async fn read(
        socket: &mut Socket,
        address: SocketAddr,
        balancers: &[Network],
    ) -> io::Result<Self> {
        let peer = address.ip().to_canonical();
        let is_balancer = balancers.iter().any(|network| network.contains(peer));
        // The protocol has the sender write the whole header at once.
        let look = |first: &[u8]| {
            let header = is_balancer.then(|| Header::parse(first)).flatten();
            let header = header.unwrap_or_default();
            let rest = &first[header.length..];
            (header, (!rest.is_empty()).then(|| hello_bytes(rest)))
        };
        let (header, hello) = socket.peek::<LONGEST_HEADER, _>(look).await?;
        socket.read_exact(&mut vec![0; header.length]).await?;
        let hello = match hello {
            Some(hello) => hello,
            None => socket.peek::<5, _>(hello_bytes).await?,
        };
        let Header {
            client, numbering, ..
        } = header;
        Ok(Self {
            origin: Origin {
                peer,
                client: client.map(|it| it.ip().to_canonical()),
            },
            is_proxied: header.length > 0,
            dial: hello.map(|hello_bytes| Dial {
                hello_bytes,
                port: client.unwrap_or(address).port(),
                numbering,
            }),
        })
    }
}

/// The length of the TLS record that `first` begins, or 0 if that has yet to come.
fn hello_bytes(first: &[u8]) -> Option<u16> {
    match *first {
        [TLS_HANDSHAKE_RECORD, _, _, high, low, ..] => Some(u16::from_be_bytes([high, low])),
        [TLS_HANDSHAKE_RECORD, ..] => Some(0),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use std::net::IpAddr;

    use tokio::io::AsyncWriteExt;
    use tokio::net::{TcpListener, TcpStream};

    use super::*;
    use crate::Limits;
    use crate::proxy_protocol::tests::{BINARY, CHECK, TEXT};

    const HELLO: &[u8] = b"\x16\x03\x01\x05\xd8";

    /// What is learned of a client that sends `bytes` from loopback, and those that are left to read.
    async fn hear(balancer: &str, bytes: &[u8]) -> (Option<IpAddr>, Option<u16>, Vec<u8>) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let mut client = TcpStream::connect(address).await.unwrap();
        client.write_all(bytes).await.unwrap();
        drop(client);
        let (stream, peer) = listener.accept().await.unwrap();
        let (mut socket, mut rest) = (Socket::new(stream, 0, &Limits::OWN).unwrap(), Vec::new());
        let balancers = [balancer.parse().unwrap()];
        let opening = Opening::read(&mut socket, peer, &balancers).await;
        let Opening { origin, dial, .. } = opening.unwrap();
        socket.read_to_end(&mut rest).await.unwrap();
        assert_eq!(origin.peer, peer.ip());
        (origin.client, dial.map(|it| it.hello_bytes), rest)
    }

    #[tokio::test]
    async fn a_header_is_believed_only_from_a_listed_address() {
        let named = Some([10, 1, 2, 3].into());
        for (header, client) in [(TEXT, named), (BINARY, named), (CHECK, None), (b"", None)] {
            for (rest, hello) in [(HELLO, Some(1496)), (b"POST / HTTP/1.1\r\n", None)] {
                let sent = [header, rest].concat();
                for listed in ["127.0.0.1", "127.0.0.0/8", "[::ffff:127.0.0.1]"] {
                    assert_eq!(hear(listed, &sent).await, (client, hello, rest.into()));
                }
                let hello = hello.filter(|_| header.is_empty());
                assert_eq!(hear("10.0.0.0/8", &sent).await, (None, hello, sent));
            }
        }
    }
}

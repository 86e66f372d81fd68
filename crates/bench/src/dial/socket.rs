//! A client's TCP connection, which notices when its server is gone.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, ReadBuf};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};

/// The idle time before a connection's first keepalive, as in Go.
pub const KEEPALIVE_SECONDS: u64 = 15;
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(KEEPALIVE_SECONDS))
    .with_interval(Duration::from_secs(2))
    .with_retries(3);
/// Holds until the server has sent something. A dying server's kernel resets each connection that
/// was still waiting to be accepted only once, and test networks drop part of such a burst.
const FIRST_KEEPALIVE: TcpKeepalive = KEEPALIVE.with_time(Duration::from_secs(1)).with_retries(10);

pub type Socket = tokio::io::Join<Reading, OwnedWriteHalf>;

pub fn watch_over(stream: TcpStream) -> io::Result<Socket> {
    SockRef::from(&stream).set_tcp_keepalive(&FIRST_KEEPALIVE)?;
    let (half, writing) = stream.into_split();
    Ok(tokio::io::join(Reading { half, heard: false }, writing))
}

pub struct Reading {
    half: OwnedReadHalf,
    heard: bool,
}

impl AsyncRead for Reading {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.half).poll_read(context, buffer))?;
        if !std::mem::replace(&mut self.heard, true) {
            SockRef::from(self.half.as_ref()).set_tcp_keepalive(&KEEPALIVE)?;
        }
        Poll::Ready(Ok(()))
    }
}

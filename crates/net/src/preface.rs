//! Tells HTTP/2 from HTTP/1.1 by a connection's first bytes, then replays them.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};

use crate::socket::{Io, forward_writes};

const HTTP2_PREFACE: &[u8; 24] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";

pub(crate) struct Sniffed {
    io: Box<dyn Io>,
    first: [u8; HTTP2_PREFACE.len()],
    filled: usize,
    replayed: usize,
}

impl Sniffed {
    pub fn new(io: Box<dyn Io>) -> Self {
        Self {
            io,
            first: [0; HTTP2_PREFACE.len()],
            filled: 0,
            replayed: 0,
        }
    }

    /// Reads until the protocol is known.
    pub async fn is_http2(&mut self) -> io::Result<bool> {
        while HTTP2_PREFACE.starts_with(&self.first[..self.filled]) {
            if self.filled == HTTP2_PREFACE.len() {
                return Ok(true);
            }
            match self.io.read(&mut self.first[self.filled..]).await? {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                count => self.filled += count,
            }
        }
        Ok(false)
    }
}

impl AsyncRead for Sniffed {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.replayed == self.filled {
            return Pin::new(&mut self.io).poll_read(cx, buffer);
        }
        let end = self.filled.min(self.replayed + buffer.remaining());
        buffer.put_slice(&self.first[self.replayed..end]);
        self.replayed = end;
        // After a read that holds only part of a request, hyper doubles its buffer for good.
        if buffer.remaining() > 0 {
            _ = Pin::new(&mut self.io).poll_read(cx, buffer)?;
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Sniffed {
    forward_writes!(io);
}

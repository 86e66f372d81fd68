//! The first bytes of a connection. A server tells HTTP/2 from HTTP/1.1 by them, and a client waits
//! for the server's before it sends a request.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{
    AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader, ReadBuf,
};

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

    /// The stream after HTTP/2's preface.
    pub fn into_rest(self) -> Box<dyn Io> {
        self.io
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

/// A client's HTTP/2 connection on which the server has begun to speak.
///
/// A proxy, or the queue of a closing port, may accept a connection and then drop it. A write sent
/// at once would fail with an unknown outcome. Waiting makes that a failure to connect, after which
/// the write can safely go to another server.
pub(crate) struct Greeted {
    io: BufReader<Box<dyn Io>>,
    /// How much of the preface, which has been sent already, hyper has yet to write.
    to_skip: usize,
}

impl Greeted {
    pub async fn wait(io: Box<dyn Io>) -> io::Result<Self> {
        // With a buffer of one byte, every later read goes straight to the socket.
        let mut io = BufReader::with_capacity(1, io);
        io.write_all(HTTP2_PREFACE).await?;
        io.flush().await?;
        if io.fill_buf().await?.is_empty() {
            return Err(io::Error::other(
                "the server closed the connection before it spoke",
            ));
        }
        Ok(Self {
            io,
            to_skip: HTTP2_PREFACE.len(),
        })
    }
}

impl AsyncRead for Greeted {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.io).poll_read(cx, buffer)
    }
}

impl AsyncWrite for Greeted {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if self.to_skip == 0 {
            return Pin::new(&mut self.io).poll_write_vectored(cx, slices);
        }
        let skipped = self
            .to_skip
            .min(slices.iter().map(|slice| slice.len()).sum());
        self.to_skip -= skipped;
        Poll::Ready(Ok(skipped))
    }

    fn is_write_vectored(&self) -> bool {
        self.io.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.io).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.io).poll_shutdown(cx)
    }
}

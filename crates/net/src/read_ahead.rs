//! Reads from a socket in large pieces on behalf of rustls, which asks for 4 KiB at a time.
//!
//! The buffer exists only while bytes are streaming in, so an idle connection pays nothing for it.

use std::io;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};

use bytes::{Buf, BytesMut};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};

use crate::socket::{Io, forward_writes};

const BUFFER_BYTES: usize = 64 << 10;

pub(crate) struct ReadAhead<T> {
    io: T,
    /// Present from a read that filled its caller's buffer until the socket is found empty.
    ahead: Option<BytesMut>,
}

impl<T> ReadAhead<T> {
    pub fn new(io: T) -> Self {
        Self { io, ahead: None }
    }
}

impl<T: Io> AsyncRead for ReadAhead<T> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Some(mut ahead) = self.ahead.take() else {
            ready!(Pin::new(&mut self.io).poll_read(cx, buffer))?;
            self.ahead = (buffer.remaining() == 0).then(BytesMut::new);
            return Poll::Ready(Ok(()));
        };
        if ahead.is_empty() {
            ahead.reserve(BUFFER_BYTES);
            ready!(pin!(self.io.read_buf(&mut ahead)).poll(cx))?;
        }
        let count = ahead.len().min(buffer.remaining());
        buffer.put_slice(&ahead[..count]);
        ahead.advance(count);
        self.ahead = Some(ahead);
        Poll::Ready(Ok(()))
    }
}

impl<T: Io> AsyncWrite for ReadAhead<T> {
    forward_writes!(io);
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::io::AsyncWriteExt;

    use super::*;

    #[tokio::test]
    async fn passes_on_every_byte_and_keeps_no_buffer_while_idle() {
        let (mut sender, receiver) = tokio::io::duplex(1 << 20);
        let mut receiver = ReadAhead::new(receiver);
        for length in [1, 4096, 4097, 3 * BUFFER_BYTES + 5] {
            let sent: Vec<u8> = (0..length).map(|nth| (nth % 251) as u8).collect();
            sender.write_all(&sent).await.unwrap();
            let (mut received, mut piece) = (Vec::new(), [0; 4096]);
            while let Some(count) = receiver.read(&mut piece).now_or_never() {
                received.extend_from_slice(&piece[..count.unwrap()]);
                assert_eq!(receiver.ahead.is_some(), length >= piece.len());
            }
            assert!(received == sent && receiver.ahead.is_none());
        }
        drop(sender);
        assert_eq!(receiver.read(&mut [0; 1]).await.unwrap(), 0);
    }
}

//! One end of a connection, as a process sees it.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use rand::RngExt;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::Network;
use super::wire::Segment;

/// The chance that a write travels in two parts, so that a connection can break anywhere.
const SPLITS: f64 = 0.1;

pub struct Stream {
    network: Network,
    id: u64,
    side: usize,
}

impl Stream {
    pub(super) fn new(network: Network, id: u64, side: usize) -> Self {
        Self { network, id, side }
    }

    /// The host that has dialled.
    pub fn client(&self) -> super::Host {
        self.network.state.lock().connection(self.id).hosts[0]
    }

    pub(super) async fn established(&self) -> io::Result<()> {
        std::future::poll_fn(|cx| {
            let mut state = self.network.state.lock();
            let end = &mut state.connection(self.id).ends[self.side];
            if end.is_established {
                return Poll::Ready(Ok(()));
            }
            if end.error.is_some() {
                return Poll::Ready(Err(io::ErrorKind::ConnectionRefused.into()));
            }
            end.reader = Some(cx.waker().clone());
            Poll::Pending
        })
        .await
    }

    fn close(&self) {
        let mut state = self.network.state.lock();
        if state.connection(self.id).ends[self.side].error.is_none() {
            state.send(self.id, self.side, Segment::Close);
        }
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        self.close();
        let mut state = self.network.state.lock();
        let ends = &mut state.connection(self.id).ends;
        let end = &mut ends[self.side];
        end.is_held = false;
        // Wakers go last: dropping one may drop a task, and with it another stream.
        let wakers = (end.reader.take(), end.writer.take());
        // Closing with bytes unread is a reset, which frees a writer that waits for room.
        if !end.unread.is_empty() && end.error.is_none() {
            state.send(self.id, self.side, Segment::Reset);
        }
        drop(state);
        drop(wakers);
    }
}

impl AsyncRead for Stream {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let mut state = self.network.state.lock();
        let ends = &mut state.connection(self.id).ends;
        let end = &mut ends[self.side];
        if end.unread.is_empty() && !end.has_seen_close {
            if let Some(error) = end.error {
                return Poll::Ready(Err(error.into()));
            }
            end.reader = Some(cx.waker().clone());
            return Poll::Pending;
        }
        while let Some(bytes) = end.unread.front_mut().filter(|_| buffer.remaining() > 0) {
            let taken = bytes.split_to(bytes.len().min(buffer.remaining()));
            buffer.put_slice(&taken);
            end.backlog -= taken.len();
            end.unread.pop_front_if(|bytes| bytes.is_empty());
        }
        ends[1 - self.side]
            .writer
            .take()
            .into_iter()
            .for_each(Waker::wake);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Stream {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let mut state = self.network.state.lock();
        let connection = state.connection(self.id);
        if let Some(error) = connection.ends[self.side].error {
            return Poll::Ready(Err(error.into()));
        }
        let room = connection.capacity - connection.ends[1 - self.side].backlog;
        if room == 0 {
            connection.ends[self.side].writer = Some(cx.waker().clone());
            return Poll::Pending;
        }
        let mut taken = Vec::new();
        for slice in slices {
            taken.extend_from_slice(&slice[..slice.len().min(room - taken.len())]);
        }
        let (length, mut rest) = (taken.len(), Bytes::from(taken));
        connection.ends[1 - self.side].backlog += length;
        if length > 1 && state.random.random_bool(SPLITS) {
            let first = rest.split_to(state.random.random_range(1..length));
            state.send(self.id, self.side, Segment::Data(first));
        }
        if length > 0 {
            state.send(self.id, self.side, Segment::Data(rest));
        }
        Poll::Ready(Ok(length))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.close();
        Poll::Ready(Ok(()))
    }
}

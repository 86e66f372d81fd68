//! The bytes that a connection has yet to write. They leave together, in one system call.

use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};

use crate::Io;

/// Shorter data is cheaper to copy than to keep track of.
const COPIED_BYTES: usize = 4 << 10;
/// Enough for most turns, so that the buffer seldom has to grow.
const FIRST_CAPACITY: usize = 4 << 10;
const SLICES_PER_WRITE: usize = 64;

/// It holds no memory while it is empty.
#[derive(Default)]
pub(crate) struct Outbox {
    /// Framing and short data.
    own: Vec<u8>,
    own_written: usize,
    /// Long data, each with its place in `own`. None is empty.
    shared: VecDeque<(usize, Bytes)>,
    shared_bytes: usize,
    /// TLS may still hold some of what it has taken.
    needs_flush: bool,
}

impl Outbox {
    pub fn len(&self) -> usize {
        self.own.len() - self.own_written + self.shared_bytes
    }

    /// What is appended to this comes after all that is here.
    pub fn buffer(&mut self) -> &mut Vec<u8> {
        if self.own.capacity() == 0 {
            self.own.reserve(FIRST_CAPACITY);
        }
        &mut self.own
    }

    /// Moves the first `length` bytes of `data` here.
    pub fn take_from(&mut self, data: &mut Bytes, length: usize) {
        if length < COPIED_BYTES {
            self.buffer().extend_from_slice(&data[..length]);
            data.advance(length);
        } else {
            self.shared
                .push_back((self.own.len(), data.split_to(length)));
            self.shared_bytes += length;
        }
    }

    /// Ready once everything has reached the socket.
    pub fn poll_write(&mut self, io: &mut dyn Io, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        while self.len() > 0 {
            self.needs_flush = true;
            let written = match self.shared.is_empty() {
                true => Pin::new(&mut *io).poll_write(cx, &self.own[self.own_written..]),
                false => Pin::new(&mut *io).poll_write_vectored(cx, &self.slices()),
            };
            match ready!(written)? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                bytes => self.advance(bytes),
            }
        }
        if self.needs_flush {
            ready!(Pin::new(io).poll_flush(cx))?;
            *self = Self::default();
        }
        Poll::Ready(Ok(()))
    }

    fn slices(&self) -> Vec<IoSlice<'_>> {
        let mut start = self.own_written;
        let shared = self.shared.iter().map(|(place, data)| (*place, &data[..]));
        let slices = (shared.chain([(self.own.len(), &[][..])])).flat_map(|(place, data)| {
            [&self.own[std::mem::replace(&mut start, place)..place], data]
        });
        let slices = slices.filter(|slice| !slice.is_empty()).map(IoSlice::new);
        slices.take(SLICES_PER_WRITE).collect()
    }

    fn advance(&mut self, mut bytes: usize) {
        while let Some((place, data)) = self.shared.front_mut()
            && let Some(beyond @ 1..) = bytes.checked_sub(*place - self.own_written)
        {
            let written = beyond.min(data.len());
            data.advance(written);
            (self.own_written, bytes) = (*place, beyond - written);
            self.shared_bytes -= written;
            self.shared.pop_front_if(|(_, data)| data.is_empty());
        }
        self.own_written += bytes;
        // A reader that never quite catches up must not make the buffer grow for ever.
        if self.own_written > self.own.len() / 2 {
            let written = std::mem::take(&mut self.own_written);
            self.own.drain(..written);
            self.shared
                .iter_mut()
                .for_each(|(place, _)| *place -= written);
        }
    }
}

#[tokio::test]
async fn short_and_long_data_arrive_in_order_however_the_writes_are_cut() {
    use tokio::io::AsyncReadExt;
    for room in [1, 1000, 5000, 1 << 20] {
        let ((mut io, mut reader), mut outbox) = (tokio::io::duplex(room), Outbox::default());
        let mut sent = Vec::new();
        for (nth, length) in [0, 9000, 5000, 3, 4096, 100, 20_000]
            .into_iter()
            .enumerate()
        {
            let mut data = Bytes::from_iter((0..length).map(|at| (at % 251 + nth) as u8));
            outbox.buffer().extend(&b"head"[..nth % 3]);
            sent.extend([&b"head"[..nth % 3], &data].concat());
            outbox.take_from(&mut data, length);
        }
        let mut received = vec![0; sent.len()];
        let writing = std::future::poll_fn(|cx| outbox.poll_write(&mut io, cx));
        tokio::try_join!(writing, reader.read_exact(&mut received)).unwrap();
        assert!(received == sent && outbox.own.capacity() == 0);
    }
}

//! Shows that a large message is on its way, long before all of it has come.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::Instant;

use crate::socket::{Io, forward_writes};

/// A packet of a large message has more. Pings and heartbeats, which a stuck server sends too, have less.
const MIN_PIECE_BYTES: usize = 512;

/// When a connection last received a piece of a large message. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct Arrivals(Arc<Mutex<Option<Instant>>>);

impl Arrivals {
    /// The time of the latest piece, or `since` if that is later.
    pub fn latest(&self, since: Instant) -> Instant {
        self.0.lock().map_or(since, |latest| latest.max(since))
    }

    /// Notes what is read from `io`.
    pub fn observe(&self, io: Box<dyn Io>) -> Box<dyn Io> {
        let arrivals = self.clone();
        Box::new(Observed {
            io,
            arrivals,
            piece_bytes: 0,
        })
    }
}

struct Observed {
    io: Box<dyn Io>,
    arrivals: Arrivals,
    /// What has been read since the reader last had to wait, in however many calls.
    piece_bytes: usize,
}

impl AsyncRead for Observed {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        let earlier = std::mem::take(&mut self.piece_bytes);
        ready!(Pin::new(&mut self.io).poll_read(cx, buffer))?;
        self.piece_bytes = earlier.saturating_add(buffer.filled().len() - before);
        if self.piece_bytes >= MIN_PIECE_BYTES {
            *self.arrivals.0.lock() = Some(Instant::now());
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Observed {
    forward_writes!(io);
}

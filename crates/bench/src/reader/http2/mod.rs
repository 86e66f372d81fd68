//! An HTTP/2 client that only makes GET requests.
//!
//! It costs less for each small event than hyper's, and shares no framing code with the servers that
//! it checks. What breaks the protocol is a malformed answer. `journal/simulator-cost.md` has the figures.

mod fields;
pub mod frame;
mod session;
#[cfg(test)]
mod tests;

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};

use parking_lot::Mutex;
use tokio::io::{AsyncBufRead, AsyncWrite, AsyncWriteExt, BufReader};
use tokio_util::either::Either;

use super::Outcome;
use super::http::{Head, Request};
use crate::dial::{Dialer, Stream, Target};
use crate::observation::Interruption;
use fields::Origin;
use session::{Session, StreamId};

/// After this much, a connection lets its readers run, while the bytes are still in the core's cache.
const TURN_BYTES: usize = 64 << 10;

struct Shared {
    session: Session,
    /// The task that owns the socket.
    driver: Option<Waker>,
}

/// Closes the connection once no handle and no stream is left.
struct Owner(Arc<Mutex<Shared>>);

impl Owner {
    /// Changes the session, and wakes the socket's task if that leaves it anything to do.
    fn with<T>(&self, change: impl FnOnce(&mut Session) -> T) -> T {
        let Shared { session, driver } = &mut *self.0.lock();
        let result = change(session);
        if (!session.outgoing.is_empty() || session.is_over())
            && let Some(driver) = driver.take()
        {
            driver.wake();
        }
        result
    }
}

impl Drop for Owner {
    fn drop(&mut self) {
        self.with(Session::close);
    }
}

#[derive(Clone)]
pub struct Connection(Arc<Owner>);

impl Connection {
    pub fn over(stream: Stream, dialer: &Dialer, target: &Target, read_bytes: usize) -> Self {
        let origin = Origin {
            tls: matches!(stream, Either::Right(_)),
            authority: target.authority.as_bytes().into(),
            authorization: dialer.authorization().map(Vec::from),
        };
        match stream {
            Either::Left(plain) => Self::start(BufReader::with_capacity(read_bytes, plain), origin),
            Either::Right(secured) => Self::start(secured, origin),
        }
    }

    /// Spawns the task that reads and writes `socket`.
    fn start(
        mut socket: impl AsyncBufRead + AsyncWrite + Unpin + Send + 'static,
        origin: Origin,
    ) -> Self {
        let shared = Arc::new(Mutex::new(Shared {
            session: Session::new(origin),
            driver: None,
        }));
        let connection = Self(Arc::new(Owner(shared.clone())));
        tokio::spawn(async move {
            let outcome = poll_fn(|context| drive(&mut socket, &mut shared.lock(), context)).await;
            match outcome {
                Ok(()) => _ = socket.shutdown().await,
                Err(cause) => shared.lock().session.fail(&cause),
            }
        });
        connection
    }

    pub fn takes_requests(&self) -> bool {
        self.0.0.lock().session.takes_requests()
    }

    pub async fn get(&self, request: &Request<'_>) -> Outcome<(Head, Body)> {
        let owner = &self.0;
        let id = poll_fn(|context| owner.with(|it| it.poll_request(request, context.waker())));
        let body = Body {
            id: id.await?,
            owner: owner.clone(),
        };
        let head = poll_fn(|context| owner.with(|it| it.poll_head(body.id, context.waker())));
        Ok((head.await?, body))
    }
}

/// Dropping it cancels the stream.
pub struct Body {
    owner: Arc<Owner>,
    id: StreamId,
}

impl Body {
    /// `None` at its end.
    pub async fn chunk(&mut self) -> Outcome<Option<Vec<u8>>> {
        poll_fn(|context| (self.owner).with(|it| it.poll_body(self.id, context.waker()))).await
    }
}

impl Drop for Body {
    fn drop(&mut self) {
        self.owner.with(|session| session.release(self.id));
    }
}

/// Ready once the connection is over.
fn drive(
    socket: &mut (impl AsyncBufRead + AsyncWrite + Unpin),
    Shared { session, driver }: &mut Shared,
    context: &mut Context,
) -> Poll<Outcome<()>> {
    let broken = |_| Interruption::Broken;
    let mut socket = Pin::new(socket);
    let mut taken = 0;
    while let Poll::Ready(input) = socket.as_mut().poll_fill_buf(context).map_err(broken)? {
        let length = input.len();
        if length == 0 {
            return Poll::Ready(Err(Interruption::Broken));
        }
        session.receive(input)?;
        socket.as_mut().consume(length);
        taken += length;
        if taken >= TURN_BYTES {
            context.waker().wake_by_ref();
            break;
        }
    }
    driver.get_or_insert_with(|| context.waker().clone());
    while !session.outgoing.is_empty() {
        let written = ready!(socket.as_mut().poll_write(context, &session.outgoing));
        session.outgoing.drain(..written.map_err(broken)?);
    }
    ready!(socket.poll_flush(context)).map_err(broken)?;
    match session.is_over() {
        true => Poll::Ready(Ok(())),
        false => Poll::Pending,
    }
}

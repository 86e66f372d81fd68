//! Lets a service take over an HTTP/1.1 connection after it has answered "101 Switching Protocols".

use std::pin::Pin;
use std::sync::Arc;

use bytes::Bytes;
use http::Response;
use parking_lot::Mutex;
use tokio::io::AsyncReadExt;

use crate::Io;

type Conversation = Pin<Box<dyn Future<Output = ()> + Send>>;
type Speaker = Box<dyn FnOnce(Box<dyn Io>) -> Conversation + Send>;

/// What to do with a connection once a 101 has been sent on it. Put it in that response's extensions.
///
/// It runs in the connection's own task, so the connection still counts against the limits, and
/// [`Connection::abort`](crate::Connection::abort) and a shutdown still end it.
#[derive(Clone)]
pub struct Upgrade(Arc<Mutex<Option<Speaker>>>);

impl Upgrade {
    /// `speak` is given the raw stream, which closes when it returns.
    pub fn new<F>(speak: impl FnOnce(Box<dyn Io>) -> F + Send + 'static) -> Self
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let speaker: Speaker = Box::new(|io| Box::pin(speak(io)));
        Self(Arc::new(Mutex::new(Some(speaker))))
    }

    /// A place for the upgrade that one of a connection's responses may bring.
    pub(crate) fn none() -> Self {
        Self(Arc::default())
    }

    /// Takes the upgrade out of `response`, if it has one.
    pub(crate) fn take_from<B>(&self, response: &mut Response<B>) {
        if let Some(upgrade) = response.extensions_mut().remove::<Self>() {
            *self.0.lock() = upgrade.0.lock().take();
        }
    }

    /// Speaks the new protocol, if there is one. `unread` is what arrived behind the request.
    pub(crate) fn run(self, unread: Bytes, io: impl Io) -> Option<Conversation> {
        let speak = self.0.lock().take()?;
        let (reader, writer) = tokio::io::split(io);
        let reader = std::io::Cursor::new(unread).chain(reader);
        Some(speak(Box::new(tokio::io::join(reader, writer))))
    }
}

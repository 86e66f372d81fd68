//! One reader's HTTP connection, and the bodies that arrive on it.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::{HeaderMap, HeaderValue, StatusCode, header};
use http_body_util::{BodyExt, Empty};
use hyper::body::Incoming;
use hyper::client::conn::{http1, http2};
use hyper_util::rt::{TokioExecutor, TokioIo};
use socket2::{SockRef, Socket};

use super::Outcome;
use super::inflate::Inflater;
use super::log::Log;
use super::parse::failure;
use super::route::{Attempt, Route};
use crate::dial::{CONNECTION_WINDOW, Dialer, SMALL_READ_BYTES, STREAM_WINDOW, Target};
use crate::observation::Interruption;
use crate::workload::{Action, Class, Encoding};

/// Fits a core's cache, so a chunk is hashed without going back to memory.
const BULK_READ_BYTES: usize = 256 << 10;
/// A class no larger than this gets the large buffers.
const FEW_READERS: u32 = 1000;
/// Only guards against a server that never answers: holding a request is allowed.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(120);
const PROTOBUF: HeaderValue = HeaderValue::from_static("application/vnd.kubernetes.protobuf");

/// An agent's HTTP/2 connection, which all its readers use.
pub type SharedConnection =
    Arc<tokio::sync::Mutex<Option<(Target, http2::SendRequest<Empty<Bytes>>)>>>;

enum Sender {
    Http1(http1::SendRequest<Empty<Bytes>>),
    Http2(http2::SendRequest<Empty<Bytes>>),
}

pub struct Client {
    dialer: Dialer,
    route: Route,
    class: Arc<Class>,
    shared: Option<SharedConnection>,
    connection: Option<(Target, Sender)>,
    /// Lets a reader that has stopped reading see a reset.
    socket: Option<Socket>,
    log: Arc<Log>,
}

impl Client {
    pub fn new(
        dialer: Dialer,
        route: Route,
        class: Arc<Class>,
        shared: Option<SharedConnection>,
        log: Arc<Log>,
    ) -> Self {
        Self {
            dialer,
            route,
            class,
            shared,
            connection: None,
            socket: None,
            log,
        }
    }

    pub fn was_reset(&self) -> bool {
        self.socket
            .as_ref()
            .is_some_and(|socket| socket.peer_addr().is_err())
    }

    /// Keeps the connection if it still works. Otherwise makes one attempt at a new one.
    pub async fn connect(&mut self) -> Outcome<()> {
        let usable = match &mut self.connection {
            Some((_, Sender::Http1(sender))) => sender.ready().await.is_ok(),
            Some((_, Sender::Http2(sender))) => sender.ready().await.is_ok(),
            None => false,
        };
        if usable {
            return Ok(());
        }
        (self.connection, self.socket) = (None, None);
        let shared = self.shared.clone();
        let mut shared =
            futures::future::OptionFuture::from(shared.as_ref().map(|shared| shared.lock())).await;
        if let Some(Some((target, sender))) = shared.as_deref_mut()
            && sender.ready().await.is_ok()
        {
            self.connection = Some((target.clone(), Sender::Http2(sender.clone())));
            return Ok(());
        }
        let mut attempt = Attempt::default();
        while let Some(target) = self.route.next(&mut attempt) {
            let Ok(sender) = self.open(&target).await else {
                self.route.refused(&attempt);
                continue;
            };
            self.route.accepted(attempt);
            // A copy, because only the route counts as a client of the server.
            let target = Target::clone(&target);
            if let (Some(shared), Sender::Http2(sender)) = (&mut shared, &sender) {
                **shared = Some((target.clone(), sender.clone()));
            }
            self.connection = Some((target, sender));
            return Ok(());
        }
        Err(Interruption::Unreachable)
    }

    fn read_bytes(&self) -> usize {
        if self.class.readers() <= FEW_READERS && self.class.action != Action::Get {
            BULK_READ_BYTES
        } else {
            SMALL_READ_BYTES
        }
    }

    async fn open(&mut self, target: &Target) -> io::Result<Sender> {
        let stream = target.connect(Some(self.route.client)).await?;
        if self.class.stall_seconds > 0.0 {
            self.socket = Some(SockRef::from(&stream).try_clone()?);
        }
        let read_bytes = self.read_bytes();
        let stream = TokioIo::new(
            self.dialer
                .secure(target, stream, self.shared.is_some(), read_bytes)
                .await?,
        );
        if self.shared.is_some() {
            let mut builder = http2::Builder::new(TokioExecutor::new());
            builder
                .initial_stream_window_size(STREAM_WINDOW)
                .initial_connection_window_size(CONNECTION_WINDOW);
            let (sender, connection) = builder
                .max_frame_size(1 << 20)
                .handshake(stream)
                .await
                .map_err(io::Error::other)?;
            tokio::spawn(connection);
            return Ok(Sender::Http2(sender));
        }
        let mut builder = http1::Builder::new();
        builder.read_buf_exact_size(Some(read_bytes));
        let (sender, connection) = builder.handshake(stream).await.map_err(io::Error::other)?;
        tokio::spawn(connection);
        Ok(Sender::Http1(sender))
    }

    /// Any status but 200 and 404 is an interruption.
    pub async fn get(
        &mut self,
        path: &str,
        encoding: Encoding,
    ) -> Outcome<(StatusCode, HeaderMap, Body)> {
        self.connect().await?;
        let (target, sender) = self.connection.as_mut().ok_or(Interruption::Unreachable)?;
        let mut request = self.dialer.request(target, path, self.shared.is_some());
        if encoding == Encoding::Protobuf {
            request.headers_mut().insert(header::ACCEPT, PROTOBUF);
        }
        if self.class.gzip {
            request
                .headers_mut()
                .insert(header::ACCEPT_ENCODING, HeaderValue::from_static("gzip"));
        }
        let response = match sender {
            Sender::Http1(sender) => futures::future::Either::Left(sender.send_request(request)),
            Sender::Http2(sender) => futures::future::Either::Right(sender.send_request(request)),
        };
        let Ok(Ok(response)) = tokio::time::timeout(RESPONSE_TIMEOUT, response).await else {
            self.connection = None;
            return Err(Interruption::Broken);
        };
        let (head, incoming) = response.into_parts();
        let gzip = head
            .headers
            .get(header::CONTENT_ENCODING)
            .is_some_and(|encoding| encoding == "gzip");
        let mut body = Body {
            incoming,
            inflater: gzip.then(|| Inflater::new(self.read_bytes())),
            bytes_per_second: self.class.bytes_per_second,
            log: self.log.clone(),
        };
        if matches!(head.status, StatusCode::OK | StatusCode::NOT_FOUND) {
            return Ok((head.status, head.headers, body));
        }
        Err(failure(
            head.status.as_u16(),
            number(&head.headers, header::RETRY_AFTER.as_str()),
            &body.whole().await?,
        ))
    }
}

pub fn number<T: std::str::FromStr>(headers: &HeaderMap, name: &str) -> Option<T> {
    headers.get(name)?.to_str().ok()?.parse().ok()
}

pub struct Body {
    incoming: Incoming,
    inflater: Option<Inflater>,
    bytes_per_second: u32,
    log: Arc<Log>,
}

impl Body {
    /// Hands the next chunk to `consume`, decompressed. Returns false at the body's end.
    pub async fn read(&mut self, mut consume: impl FnMut(&[u8]) -> Outcome<()>) -> Outcome<bool> {
        let Some(frame) = self.incoming.frame().await else {
            return Ok(false);
        };
        let Ok(chunk) = frame.map_err(|_| Interruption::Broken)?.into_data() else {
            return Ok(true);
        };
        self.log.count_received(chunk.len());
        match &mut self.inflater {
            None => consume(&chunk)?,
            Some(inflater) => inflater.feed(&chunk, consume)?,
        }
        if self.bytes_per_second > 0 {
            crate::clock::sleep_seconds(chunk.len() as f64 / f64::from(self.bytes_per_second))
                .await;
        }
        Ok(true)
    }

    pub async fn whole(&mut self) -> Outcome<Vec<u8>> {
        let mut whole = Vec::new();
        while self
            .read(|chunk| Ok(()).inspect(|()| whole.extend_from_slice(chunk)))
            .await?
        {}
        Ok(whole)
    }
}

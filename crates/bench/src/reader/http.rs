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
use crate::workload::{Action, Class, Encoding, Protocol};

/// Fits a core's cache, so a chunk is hashed without going back to memory.
const BULK_READ_BYTES: usize = 256 << 10;
/// A class no larger than this gets the large buffers.
const FEW_READERS: u32 = 1000;
/// Only guards against a server that never answers: holding a request is allowed.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(120);
const PROTOBUF: HeaderValue = HeaderValue::from_static("application/vnd.kubernetes.protobuf");

/// A client's choice of server, and its HTTP/2 connection there. All its readers share them.
pub struct Way {
    route: Route,
    http2: Option<(Target, http2::SendRequest<Empty<Bytes>>)>,
}

pub type SharedWay = Arc<tokio::sync::Mutex<Way>>;

impl Way {
    pub fn new(route: Route) -> SharedWay {
        Arc::new(Self { route, http2: None }.into())
    }
}

enum Sender {
    Http1(http1::SendRequest<Empty<Bytes>>),
    Http2(http2::SendRequest<Empty<Bytes>>),
}

pub struct Client {
    dialer: Dialer,
    way: SharedWay,
    class: Arc<Class>,
    connection: Option<(Target, Sender)>,
    /// Lets a reader that has stopped reading see a reset.
    socket: Option<Socket>,
    log: Arc<Log>,
}

impl Client {
    pub fn new(dialer: Dialer, way: SharedWay, class: Arc<Class>, log: Arc<Log>) -> Self {
        Self {
            dialer,
            way,
            class,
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

    pub fn inflates_once(&self) -> bool {
        self.class.inflate_once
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
        let mut way = self.way.clone().lock_owned().await;
        if let Some((target, sender)) = &mut way.http2
            && sender.ready().await.is_ok()
        {
            self.connection = Some((target.clone(), Sender::Http2(sender.clone())));
            return Ok(());
        }
        way.http2 = None;
        let mut attempt = Attempt::default();
        while let Some(target) = way.route.next(&mut attempt) {
            // Boxed, or every reader would carry the room for a handshake.
            let Ok(sender) = Box::pin(self.open(&target, way.route.client)).await else {
                way.route.refused(&attempt);
                continue;
            };
            way.route.accepted(attempt);
            // A copy, because only the route counts as a client of the server.
            let target = Target::clone(&target);
            if let Sender::Http2(sender) = &sender {
                way.http2 = Some((target.clone(), sender.clone()));
            }
            self.connection = Some((target, sender));
            return Ok(());
        }
        Err(Interruption::Unreachable)
    }

    fn is_http2(&self) -> bool {
        self.class.protocol == Protocol::Http2
    }

    fn read_bytes(&self) -> usize {
        if self.class.readers() <= FEW_READERS && self.class.action != Action::Get {
            BULK_READ_BYTES
        } else {
            SMALL_READ_BYTES
        }
    }

    async fn open(&mut self, target: &Target, client: u32) -> io::Result<Sender> {
        let stream = target.connect(Some(client)).await?;
        if self.class.stall_seconds > 0.0 {
            self.socket = Some(SockRef::from(&stream).try_clone()?);
        }
        let read_bytes = self.read_bytes();
        let stream = TokioIo::new(
            self.dialer
                .secure(target, stream, self.is_http2(), read_bytes)
                .await?,
        );
        if self.is_http2() {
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
        let is_http2 = self.is_http2();
        let (target, sender) = self.connection.as_mut().ok_or(Interruption::Unreachable)?;
        let mut request = self.dialer.request(target, path, is_http2);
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
            inflater: None,
            inflates_in: gzip.then(|| self.read_bytes()),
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
    /// For a gzipped body, the size of the pieces to inflate it in.
    inflates_in: Option<usize>,
    inflater: Option<Inflater>,
    bytes_per_second: u32,
    log: Arc<Log>,
}

impl Body {
    /// Leaves inflating to the caller. Says whether there is any to do.
    pub fn keep_gzipped(&mut self) -> bool {
        self.inflates_in.take().is_some()
    }

    /// Hands the next chunk to `consume`, decompressed. Returns false at the body's end.
    pub async fn read(&mut self, mut consume: impl FnMut(&[u8]) -> Outcome<()>) -> Outcome<bool> {
        let Some(frame) = self.incoming.frame().await else {
            return Ok(false);
        };
        let Ok(chunk) = frame.map_err(|_| Interruption::Broken)?.into_data() else {
            return Ok(true);
        };
        self.log.count_received(chunk.len());
        match self.inflates_in {
            None => consume(&chunk)?,
            Some(bytes) => self
                .inflater
                .get_or_insert_with(|| Inflater::new(bytes))
                .feed(&chunk, consume)?,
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

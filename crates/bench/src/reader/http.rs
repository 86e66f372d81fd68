//! One reader's HTTP connection, and the bodies that arrive on it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::{HeaderValue, StatusCode, header};
use http_body_util::BodyExt;
use hyper::body::Incoming;

use super::inflate::Inflater;
use super::log::Log;
use super::parse::failure;
use super::way::{Connection, Sender, Way};
use super::{Outcome, http2};
use crate::objects::{Revision, decimal};
use crate::observation::Interruption;
use crate::workload::{Class, Encoding};

/// Only guards against a server that never answers: holding a request is allowed.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(120);
pub const PROTOBUF: &str = "application/vnd.kubernetes.protobuf";

/// A GET, and what it accepts.
pub struct Request<'a> {
    pub path: &'a str,
    pub protobuf: bool,
    pub gzip: bool,
}

/// What readers need of a response's status and headers.
#[derive(Debug, Default)]
pub struct Head {
    pub status: StatusCode,
    pub gzip: bool,
    pub length: Option<u64>,
    pub retry_after_seconds: Option<u32>,
    /// Tidemark states the revision of the snapshot that a get was answered from.
    pub revision: Option<Revision>,
}

impl Head {
    pub fn new<'a>(status: StatusCode, fields: impl Iterator<Item = (&'a [u8], &'a [u8])>) -> Self {
        let mut head = Self {
            status,
            ..Self::default()
        };
        for (name, value) in fields {
            match name {
                b"content-encoding" => head.gzip = value == b"gzip",
                b"content-length" => head.length = decimal(value),
                b"retry-after" => head.retry_after_seconds = decimal(value),
                b"tidemark-revision" => head.revision = decimal(value),
                _ => {}
            }
        }
        head
    }
}

pub struct Client {
    way: Arc<Way>,
    class: Arc<Class>,
    connection: Option<Connection>,
    log: Arc<Log>,
}

impl Client {
    pub fn new(way: Arc<Way>, class: Arc<Class>, log: Arc<Log>) -> Self {
        Self {
            way,
            class,
            connection: None,
            log,
        }
    }

    pub fn was_reset(&self) -> bool {
        let socket = (self.connection.as_ref()).and_then(|open| open.socket.as_ref());
        socket.is_some_and(|socket| socket.peer_addr().is_err())
    }

    pub fn log(&self) -> &Log {
        &self.log
    }

    pub fn inflates_once(&self) -> bool {
        self.class.inflate_once
    }

    /// Keeps the connection if it still works. Otherwise makes one attempt at a new one.
    pub async fn connect(&mut self) -> Outcome<()> {
        let usable = match self.connection.as_mut().map(|open| &mut open.sender) {
            Some(Sender::Http1(_, sender)) => sender.ready().await.is_ok(),
            Some(Sender::Http2(connection)) => connection.takes_requests(),
            None => false,
        };
        if !usable {
            self.connection = None;
            self.connection = Some(self.way.connect(&self.class, &self.log).await?);
        }
        Ok(())
    }

    async fn send(&mut self, request: &Request<'_>) -> Outcome<(Head, Chunks)> {
        let connection = self.connection.as_mut().ok_or(Interruption::Unreachable)?;
        let (target, sender) = match &mut connection.sender {
            Sender::Http1(target, sender) => (target, sender),
            Sender::Http2(connection) => {
                let (head, body) = connection.get(request).await?;
                return Ok((head, Chunks::Http2(body)));
            }
        };
        let mut message = self.way.dialer.request(target, request.path);
        for (name, value, wanted) in [
            (header::ACCEPT, PROTOBUF, request.protobuf),
            (header::ACCEPT_ENCODING, "gzip", request.gzip),
        ] {
            if wanted {
                let value = HeaderValue::from_static(value);
                message.headers_mut().insert(name, value);
            }
        }
        let response = sender.send_request(message).await;
        let response = response.map_err(|_| Interruption::Broken)?;
        let fields = response.headers().iter();
        let fields = fields.map(|(name, value)| (name.as_str().as_bytes(), value.as_bytes()));
        let head = Head::new(response.status(), fields);
        Ok((head, Chunks::Http1(response.into_body())))
    }

    /// Any status but 200 and 404 is an interruption.
    pub async fn get(&mut self, path: &str, encoding: Encoding) -> Outcome<(Head, Body)> {
        self.connect().await?;
        let request = Request {
            path,
            protobuf: encoding == Encoding::Protobuf,
            gzip: self.class.gzip,
        };
        let response = tokio::time::timeout(RESPONSE_TIMEOUT, self.send(&request)).await;
        let (head, chunks) = response
            .unwrap_or(Err(Interruption::Broken))
            .inspect_err(|_| self.connection = None)?;
        let mut body = Body {
            chunks,
            inflater: None,
            inflates_in: head.gzip.then(|| self.class.read_bytes()),
            bytes_per_second: self.class.bytes_per_second,
            log: self.log.clone(),
        };
        if matches!(head.status, StatusCode::OK | StatusCode::NOT_FOUND) {
            return Ok((head, body));
        }
        Err(failure(
            head.status.as_u16(),
            head.retry_after_seconds,
            &body.whole().await?,
        ))
    }
}

enum Chunks {
    Http1(Incoming),
    Http2(http2::Body),
}

impl Chunks {
    async fn next(&mut self) -> Outcome<Option<Bytes>> {
        match self {
            Self::Http1(incoming) => {
                let frame = incoming.frame().await.transpose();
                let frame = frame.map_err(|_| Interruption::Broken)?;
                Ok(frame.map(|frame| frame.into_data().unwrap_or_default()))
            }
            Self::Http2(body) => Ok(body.chunk().await?.map(Bytes::from)),
        }
    }
}

pub struct Body {
    chunks: Chunks,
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
        let Some(chunk) = self.chunks.next().await? else {
            return Ok(false);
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

//! One HTTP request on a connection of its own.

use std::io::Write;

use bytes::{Bytes, BytesMut};
use flate2::write::GzDecoder;
use http::header::{ACCEPT_ENCODING, CONTENT_ENCODING, USER_AGENT};
use http::{Request, Response, StatusCode};
use http_body_util::{BodyExt, Empty};
use hyper::body::Incoming;
use hyper::client::conn::{http1, http2};
use hyper_util::rt::{TokioExecutor, TokioIo};
use rand::RngExt;
use serde_json::Value;

use super::{Actor, SLOW_WINDOW_BYTES, Setback};
use crate::faults::Fault;
use crate::network::{Window, url};
use crate::process::now;
use crate::scenario::Emphasis;
use crate::servers::HTTP_PORT;

/// A response's body, read line by line.
pub struct Lines {
    body: Incoming,
    unread: BytesMut,
    is_slow: bool,
    /// Only if the body is gzipped.
    inflater: Option<GzDecoder<Vec<u8>>>,
}

impl From<std::io::Error> for Setback {
    fn from(_: std::io::Error) -> Self {
        Self::Retry
    }
}

impl From<hyper::Error> for Setback {
    fn from(_: hyper::Error) -> Self {
        Self::Retry
    }
}

impl Lines {
    /// What the body's next `data` stands for. At its end, the checksum must be right.
    fn inflate(&mut self, data: Option<Bytes>) -> std::io::Result<Option<Bytes>> {
        let Some(inflater) = &mut self.inflater else {
            return Ok(data);
        };
        let Some(data) = data else {
            return inflater.try_finish().map(|()| None);
        };
        inflater.write_all(&data)?;
        inflater.flush()?;
        Ok(Some(std::mem::take(inflater.get_mut()).into()))
    }
}

impl Actor {
    /// Asks the current server, over HTTP/1.1 or HTTP/2.
    pub(super) async fn request(
        &mut self,
        target: &str,
        is_slow: bool,
    ) -> Result<Response<Lines>, Setback> {
        let server = url(self.log.server, HTTP_PORT);
        let may_meet_a_jump = self.scenario.faults.contains(&Fault::ClockJump)
            && now() <= self.scenario.fault_time.end;
        let window = if is_slow { SLOW_WINDOW_BYTES } else { 1 << 20 };
        let watched = is_slow.then(|| Window::new(window));
        self.log.connect_through(watched.clone());
        let stream = self
            .network
            .connect(
                self.scenario.client_host(),
                &server,
                window as usize,
                watched,
            )
            .await?;
        let mut request = Request::get(format!("{server}{target}"));
        if self.scenario.emphasis == Emphasis::Crowds && self.random.random_bool(0.8) {
            request =
                (request.header(ACCEPT_ENCODING, "gzip")).header(USER_AGENT, "Go-http-client/2.0");
        }
        let request = request.body(Empty::<Bytes>::new());
        let request = request.expect("the target is well formed");
        let response = if self.random.random_bool(0.7) {
            let (mut sender, connection) = http1::handshake(TokioIo::new(stream)).await?;
            tokio::spawn(connection);
            sender.send_request(request).await?
        } else {
            let mut settings = http2::Builder::new(TokioExecutor::new());
            let handshake = settings
                .initial_stream_window_size(window)
                .reset_stream_duration(crate::network::RESETS_REMEMBERED)
                .handshake(TokioIo::new(stream));
            let (mut sender, connection) = handshake.await?;
            tokio::spawn(connection);
            sender.send_request(request).await?
        };
        // A server's clock can jump past its limit on a request's head while part of that is on its way.
        if response.status() == StatusCode::REQUEST_TIMEOUT && may_meet_a_jump {
            return Err(Setback::Retry);
        }
        let is_gzipped = response.headers().contains_key(CONTENT_ENCODING);
        Ok(response.map(|body| Lines {
            inflater: is_gzipped.then(|| GzDecoder::new(Vec::new())),
            body,
            unread: BytesMut::new(),
            is_slow,
        }))
    }

    /// The next JSON document, or `None` if the body has ended cleanly.
    pub(super) async fn next_line(&mut self, lines: &mut Lines) -> Result<Option<Value>, Setback> {
        let line = loop {
            if let Some(end) = lines.unread.iter().position(|&byte| byte == b'\n') {
                break lines.unread.split_to(end + 1);
            }
            if lines.is_slow {
                self.dawdle().await;
            }
            let frame = lines.body.frame().await.transpose()?;
            let data = frame.map(|frame| frame.into_data().unwrap_or_default());
            let inflated = lines.inflate(data);
            match inflated.map_err(|error| Setback::Unexpected(format!("bad gzip: {error}")))? {
                Some(data) => lines.unread.extend_from_slice(&data),
                None if lines.unread.is_empty() => return Ok(None),
                None => break lines.unread.split(),
            }
        };
        serde_json::from_slice(&line)
            .map(Some)
            .map_err(|error| Setback::Unexpected(format!("{error} in {line:.200?}")))
    }
}

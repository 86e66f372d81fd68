//! A terse client of the Kubernetes API, with a new connection for each request.

use bytes::{Bytes, BytesMut};
use http::{HeaderMap, Request, Response};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::client::conn::{http1, http2};
use hyper_util::rt::{TokioExecutor, TokioIo};
use serde_json::Value;
use tidemark_net::Security;
use tokio::time::error::Elapsed;

use super::{eventually, name_of, patiently};

/// Methods named `try_` return failures of the connection; the others panic on them.
#[derive(Clone)]
pub struct Http {
    security: Security,
    url: String,
    tenant_path: String,
    http2: bool,
    headers: Vec<(String, String)>,
}

impl Http {
    /// An HTTP/1.1 client.
    pub fn new(security: &Security, url: &str) -> Self {
        Self {
            security: security.clone(),
            url: url.to_owned(),
            tenant_path: String::new(),
            http2: false,
            headers: Vec::new(),
        }
    }

    /// The same over HTTP/2.
    pub fn http2(self) -> Self {
        Self {
            http2: true,
            ..self
        }
    }

    /// The same with `tenant_path` before each path that starts with `/api`.
    pub fn under(self, tenant_path: &str) -> Self {
        Self {
            tenant_path: tenant_path.to_owned(),
            ..self
        }
    }

    /// The same with one more header in each request.
    pub fn header(mut self, name: &str, value: &str) -> Self {
        self.headers.push((name.to_owned(), value.to_owned()));
        self
    }

    /// Sends a request, and leaves its body unread: hold the response to be a stalled reader.
    pub async fn try_send(&self, method: &str, path: &str) -> anyhow::Result<Response<Incoming>> {
        self.try_send_body(method, path, Bytes::new()).await
    }

    /// One HTTP/2 connection, for requests that have to share it.
    pub async fn connect(&self) -> http2::SendRequest<Full<Bytes>> {
        let io = TokioIo::new(self.security.connect(&self.url).await.unwrap());
        let (sender, connection) = http2::handshake(TokioExecutor::new(), io).await.unwrap();
        tokio::spawn(connection);
        sender
    }

    async fn try_send_body(
        &self,
        method: &str,
        path: &str,
        body: Bytes,
    ) -> anyhow::Result<Response<Incoming>> {
        let path = &match path.starts_with("/api") {
            true => format!("{}{path}", self.tenant_path),
            false => path.to_owned(),
        };
        let mut request = Request::builder().method(method);
        for (name, value) in &self.headers {
            request = request.header(name, value);
        }
        // The dialer gives up after seconds, which on a starved machine says nothing of the server.
        let connected = eventually("a connection", async || {
            let outcome = self.security.connect(&self.url).await;
            let timed_out = outcome.as_ref().is_err_and(|error| error.is::<Elapsed>());
            (!timed_out).then_some(outcome)
        });
        let io = TokioIo::new(connected.await?);
        let body = Full::new(body);
        let exchange = async {
            if self.http2 {
                let (mut sender, connection) = http2::handshake(TokioExecutor::new(), io).await?;
                tokio::spawn(connection);
                return Ok(sender
                    .send_request(request.uri(format!("{}{path}", self.url)).body(body)?)
                    .await?);
            }
            let (mut sender, connection) = http1::handshake(io).await?;
            tokio::spawn(connection);
            Ok(sender
                .send_request(request.uri(path).header("host", "tidemark").body(body)?)
                .await?)
        };
        patiently(path, exchange).await
    }

    /// Reads a whole answer, whatever its status.
    pub async fn try_get(&self, path: &str) -> anyhow::Result<Reply> {
        self.try_exchange("GET", path, Bytes::new()).await
    }

    /// Sends JSON, which for `PATCH` is a merge patch, and reads the whole answer.
    pub async fn write(&self, method: &str, path: &str, body: &Value) -> Reply {
        let patch = if method == "PATCH" {
            "merge-patch+"
        } else {
            ""
        };
        let typed = self
            .clone()
            .header("content-type", &format!("application/{patch}json"));
        (typed
            .try_exchange(method, path, body.to_string().into())
            .await)
            .unwrap()
    }

    /// Sends `body` as it is, and reads the whole answer.
    pub async fn try_exchange(
        &self,
        method: &str,
        path: &str,
        body: Bytes,
    ) -> anyhow::Result<Reply> {
        let (head, body) = self.try_send_body(method, path, body).await?.into_parts();
        let body = patiently(path, body.collect()).await?.to_bytes();
        Ok(Reply {
            status: head.status.as_u16(),
            headers: head.headers,
            body,
        })
    }

    /// Reads a whole answer, whatever its status.
    pub async fn get(&self, path: &str) -> Reply {
        self.try_get(path).await.unwrap()
    }

    /// The JSON of an answer that must be 200.
    pub async fn json(&self, path: &str) -> Value {
        let reply = self.get(path).await;
        assert_eq!(reply.status, 200, "{path}: {}", reply.text());
        reply.json()
    }

    /// The names in a list that must be 200.
    pub async fn names(&self, path: &str) -> Vec<String> {
        self.json(path).await["items"]
            .as_array()
            .unwrap()
            .iter()
            .map(name_of)
            .collect()
    }

    /// Opens a watch that must be 200. `path` includes `watch=true`.
    pub async fn watch(&self, path: &str) -> Events {
        let (head, body) = self.try_send("GET", path).await.unwrap().into_parts();
        assert_eq!(
            head.status,
            200,
            "{path}: {:?}",
            body.collect().await.map(|body| body.to_bytes())
        );
        Events::from(body)
    }

    /// Opens a streamed list of `path`, which may carry selectors.
    pub async fn stream(&self, path: &str) -> Events {
        let separator = if path.contains('?') { '&' } else { '?' };
        self.watch(&format!("{path}{separator}watch=true&sendInitialEvents=true&resourceVersionMatch=NotOlderThan&allowWatchBookmarks=true")).await
    }
}

/// A whole answer.
#[derive(Debug)]
pub struct Reply {
    /// The HTTP status.
    pub status: u16,
    /// The headers.
    pub headers: HeaderMap,
    /// The body, as sent.
    pub body: Bytes,
}

impl Reply {
    /// The body as text.
    pub fn text(&self) -> String {
        String::from_utf8_lossy(&self.body).into_owned()
    }

    /// The body as JSON.
    pub fn json(&self) -> Value {
        serde_json::from_slice(&self.body)
            .unwrap_or_else(|error| panic!("{error}: {}", self.text()))
    }
}

/// The lines of a watch, each `{"type", "object"}`.
pub struct Events {
    body: Incoming,
    unread: BytesMut,
}

impl From<Incoming> for Events {
    fn from(body: Incoming) -> Self {
        Self {
            body,
            unread: BytesMut::new(),
        }
    }
}

impl Events {
    /// The next event, the clean end of the stream, or the connection's failure.
    pub async fn try_next(&mut self) -> hyper::Result<Option<Value>> {
        loop {
            if let Some(end) = self.unread.iter().position(|&byte| byte == b'\n') {
                return Ok(Some(
                    serde_json::from_slice(&self.unread.split_to(end + 1)).unwrap(),
                ));
            }
            let Some(frame) = patiently("a watch event", self.body.frame()).await else {
                assert!(self.unread.is_empty(), "the watch ended inside an event");
                return Ok(None);
            };
            self.unread
                .extend_from_slice(&frame?.into_data().unwrap_or_default());
        }
    }

    /// The next event, bookmarks included.
    pub async fn next(&mut self) -> Value {
        self.try_next().await.unwrap().expect("the watch ended")
    }

    /// The next event that is not a bookmark.
    pub async fn next_change(&mut self) -> Value {
        patiently("a change", async {
            loop {
                let event = self.next().await;
                if event["type"] != "BOOKMARK" {
                    return event;
                }
            }
        })
        .await
    }

    /// The objects of a streamed list, and the revision of the bookmark that closes it.
    pub async fn initial_state(&mut self) -> (Vec<Value>, i64) {
        let mut objects = Vec::new();
        loop {
            let mut event = self.next().await;
            let object = event["object"].take();
            if event["type"] == "BOOKMARK" {
                assert_eq!(
                    object["metadata"]["annotations"]["k8s.io/initial-events-end"],
                    "true"
                );
                return (objects, super::revision_of(&object));
            }
            assert_eq!(event["type"], "ADDED", "{object}");
            objects.push(object);
        }
    }
}

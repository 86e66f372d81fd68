//! An HTTP/1.1 connection for a few of the cache's own requests, which so reach one process. A long
//! answer costs kube-apiserver half as much there as over HTTP/2, and shares no core with another.

use std::sync::Arc;

use anyhow::Context;
use axum::body::Body;
use http::Response;
use http::header::HOST;
use hyper::body::Incoming;
use hyper::client::conn::http1;

use super::process::Process;
use super::server::read_whole;
use super::{Answer, Connection, Lane, Query, Server};

pub struct Dedicated<'a> {
    pub server: &'a Server,
    pub(super) process: Process,
    sender: http1::SendRequest<Body>,
}

impl<'a> Dedicated<'a> {
    /// Dials whichever process answers at `server`.
    pub async fn to(server: &'a Server) -> anyhow::Result<Self> {
        let credentials = server.credentials.load_full();
        let mut connection = Self {
            sender: server.dial_unshared(Lane::Own, &credentials).await?,
            process: Process::default(),
            server,
        };
        let answer = connection.ask(Process::query(&credentials)).await?;
        connection.process = Process::of(&credentials, &answer)?;
        Ok(connection)
    }

    pub async fn ask(&mut self, query: Query<'_>) -> anyhow::Result<Answer> {
        read_whole(async { Ok((self.open(query).await?, None)) }).await
    }

    /// The response's body can be read after this connection has been dropped.
    pub async fn open(&mut self, query: Query<'_>) -> anyhow::Result<Response<Incoming>> {
        // The connection may have outlived the token that it began with.
        let mut request = (self.server).own_request(&query, &self.server.credentials.load())?;
        *request.uri_mut() = query.path.parse()?;
        (request.headers_mut()).insert(HOST, self.server.authority.as_str().try_into()?);
        self.sender.ready().await?;
        let response = self.sender.send_request(request).await;
        response.context("the connection broke")
    }
}

impl Server {
    /// As [`Server::open_stream`], on an HTTP/2 connection of its own. Unlike a [`Dedicated`] one, that has pings.
    pub async fn open_stream_alone(
        &self,
        query: Query<'_>,
    ) -> anyhow::Result<(Response<Incoming>, Arc<Connection>)> {
        self.open_stream_on(query, || self.new_connection(Lane::Own))
            .await
    }
}

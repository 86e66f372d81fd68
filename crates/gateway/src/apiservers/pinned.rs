//! The cache's own requests to one run of one kube-apiserver, even if its address is a balancer's.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::bail;
use http::Response;
use hyper::body::Incoming;
use tidemark_net::next_beat;
use tokio::time::sleep_until;

use super::process::Process;
use super::server::read_whole;
use super::{Answer, ApiServers, Connection, Dedicated, Lane, Query, Reach, Server};

/// A balancer that takes its servers in turn comes round within this many connections.
const MAX_DIALS: usize = 6;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// A response with its body unread. Hold the connection while reading it.
type Opened = (Response<Incoming>, Arc<Connection>);

#[derive(Clone)]
pub struct Pinned {
    servers: Arc<ApiServers>,
    position: usize,
    process: Process,
}

impl Pinned {
    /// Whichever process answers at `server`, which is one of `servers`.
    pub async fn to(servers: &Arc<ApiServers>, server: &Server) -> anyhow::Result<Self> {
        let process = server.connection(Lane::Own).await?.process.clone();
        let process = process.expect("our own connections name their process");
        Ok(Self::at(servers, server, process))
    }

    /// The process that `connection` leads to.
    pub fn like(servers: &Arc<ApiServers>, connection: &Dedicated) -> Self {
        Self::at(servers, connection.server, connection.process.clone())
    }

    pub(super) fn at(servers: &Arc<ApiServers>, server: &Server, process: Process) -> Self {
        Self {
            servers: servers.clone(),
            position: servers.position_of(server),
            process,
        }
    }

    /// These two are for a cache with only the Kubernetes API: see [`Process`].
    pub fn is_same_release(&self, other: &Self) -> bool {
        self.process == other.process
    }

    pub fn minor_release(&self) -> Option<u32> {
        self.process.minor_release()
    }

    pub fn server(&self) -> &Server {
        &self.servers.servers[self.position]
    }

    pub fn is_same_process(&self, other: &Self) -> bool {
        self.position == other.position && self.process == other.process
    }

    /// As [`Server::ask`].
    pub async fn ask(&self, query: Query<'_>) -> anyhow::Result<Answer> {
        read_whole(async {
            let (response, connection) = self.open_stream(query).await?;
            Ok((response, Some(connection)))
        })
        .await
    }

    /// Whether its server is not ready while another is, or silent while another is not.
    pub fn has_a_better(&self) -> bool {
        let is_ready = |server: &Server| server.is_ready.load(Relaxed);
        !is_ready(self.server()) && self.servers.servers.iter().any(is_ready)
            || self.servers.is_alone_in_silence(self.server())
    }

    /// Returns once nobody answers at its address.
    pub async fn is_gone(&self) {
        while *self.server().reach.lock() != Reach::Gone {
            sleep_until(next_beat(POLL_INTERVAL)).await;
        }
    }

    /// Returns once requests cannot reach the process, because only others answer at its address, or nobody
    /// does while another server is ready. One that is shutting down keeps its open watches for a minute after that.
    pub async fn has_left_its_address(&self) {
        let dials_since = || self.server().dials_since(&self.process);
        loop {
            let next_dial = self.server().has_dialed.notified();
            if dials_since() == Some(0) {
                next_dial.await;
                if self.has_a_better() && self.connection().await.is_err() {
                    return;
                }
            // While a connection to it takes requests, this dials nothing.
            } else if self.connection().await.is_ok() || dials_since().is_some() {
                sleep_until(next_beat(POLL_INTERVAL)).await;
            } else {
                return;
            }
        }
    }

    async fn connection(&self) -> anyhow::Result<Arc<Connection>> {
        for _ in 0..MAX_DIALS {
            if let Some(found) = self
                .server()
                .connection_to(Lane::Own, Some(&self.process))
                .await?
            {
                return Ok(found);
            }
        }
        bail!("another process answers at {}", self.server().url)
    }

    /// As [`Server::open_stream`].
    pub async fn open_stream(&self, query: Query<'_>) -> anyhow::Result<Opened> {
        let server = self.server();
        server.open_stream_on(query, || self.connection()).await
    }

    /// The same for a long answer, on a [`Dedicated`] connection if that leads to the same process.
    pub async fn open_long_stream(&self, query: Query<'_>) -> anyhow::Result<Opened> {
        self.open_on_kept(&mut None, query).await
    }

    /// The same, on the connection that the last call has left in `kept` if that still works. A busy
    /// server takes longer over a handshake than it lets a lagging watch last.
    pub async fn open_on_kept<'a>(
        &'a self,
        kept: &mut Option<Dedicated<'a>>,
        query: Query<'_>,
    ) -> anyhow::Result<Opened> {
        let shared = self.connection().await?;
        if let Some(dedicated) = kept
            && let Ok(response) = dedicated.open(query.clone()).await
            && response.status().is_success()
        {
            return Ok((response, shared));
        }
        *kept = Some(Dedicated::to(self.server()).await?).filter(|it| self.is_reached_by(it));
        match kept {
            Some(dedicated) => Ok((dedicated.open(query).await?, shared)),
            None => self.open_stream(query).await,
        }
    }

    pub fn is_reached_by(&self, connection: &Dedicated) -> bool {
        connection.process == self.process
    }
}

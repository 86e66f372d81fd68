//! How the client commands find a cluster and reach it.

use std::error::Error;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, anyhow};
use bytes::Bytes;
use futures::future::select_ok;
use http::{Request, StatusCode};
use http_body_util::{BodyExt, Empty};
use hyper_util::rt::{TokioExecutor, TokioIo};
use tidemark_net::{Security, SecurityArgs, parse_endpoint};
use tidemark_proto::etcdserverpb::RangeRequest;
use tidemark_proto::etcdserverpb::kv_client::KvClient;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tonic::Code;
use tonic::transport::Channel;

use crate::manifest::{self, Manifest};

pub const DEFAULT_ENDPOINT: &str = "http://127.0.0.1:7400";
const RETRY_PAUSE: Duration = Duration::from_millis(100);
pub const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
#[command(next_help_heading = "Cluster")]
pub struct Endpoints {
    /// Stores, or caches' etcd ports [default: those of --cluster, or http://127.0.0.1:7400]
    #[arg(long, value_name = "URL,..", value_delimiter = ',', value_parser = parse_endpoint)]
    endpoints: Vec<String>,
    /// Data directory of a `tidemark up`, for its addresses and certificates [default: ./tidemark-data]
    #[arg(long, value_name = "DIR")]
    cluster: Option<PathBuf>,
    #[command(flatten)]
    security: SecurityArgs,
}

/// Where a cluster is, and the credentials to show it.
pub struct Cluster {
    pub endpoints: Vec<String>,
    pub caches: Vec<String>,
    pub security: Security,
}

impl Endpoints {
    pub fn locate(self) -> anyhow::Result<Cluster> {
        let nearby = Path::new(manifest::DEFAULT_DATA_DIR).join(manifest::FILE_NAME);
        let path = self
            .cluster
            .or_else(|| (self.endpoints.is_empty() && nearby.exists()).then_some(nearby));
        let manifest = path
            .as_deref()
            .map(Manifest::read)
            .transpose()?
            .unwrap_or_default();
        let security = match &manifest.administrator {
            Some(_) if self.security.cert.is_none() => SecurityArgs {
                insecure: self.security.insecure,
                source_address: self.security.source_address,
                ..manifest.security()
            },
            _ => self.security,
        };
        let choices = [self.endpoints, manifest.endpoints()];
        let endpoints = choices.into_iter().find(|urls| !urls.is_empty());
        Ok(Cluster {
            endpoints: endpoints.unwrap_or_else(|| vec![DEFAULT_ENDPOINT.to_owned()]),
            caches: manifest
                .caches
                .into_iter()
                .map(|cache| cache.http)
                .collect(),
            security: security.load_for_dialing()?,
        })
    }
}

impl Cluster {
    /// A channel to the first endpoint that proves it can reach a leader. Choosing before a write
    /// is sent means that no write ever has to be sent twice.
    pub async fn connect(&self) -> anyhow::Result<Channel> {
        let attempts = self.endpoints.iter().map(|url| {
            Box::pin(async move {
                self.probe(url)
                    .await
                    .with_context(|| format!("cannot use {url}"))
            })
        });
        Ok(select_ok(attempts).await?.0)
    }

    /// Keeps trying during an election or a failover, but fails at once if nothing listens.
    async fn probe(&self, url: &str) -> anyhow::Result<Channel> {
        let channel = self.security.dialer().channel(url)?;
        let mut client = KvClient::new(channel.clone());
        let deadline = Instant::now() + ANSWER_TIMEOUT;
        loop {
            let probe = RangeRequest {
                key: Bytes::from_static(b"health"),
                count_only: true,
                ..Default::default()
            };
            let Err(status) = timeout_at(deadline, client.range(probe))
                .await
                .ok()
                .context("no answer")?
            else {
                return Ok(channel);
            };
            let is_passing = status.code() == Code::Unavailable && status.source().is_none();
            if !is_passing || Instant::now() + 2 * RETRY_PAUSE > deadline {
                return Err(explain(status));
            }
            sleep(RETRY_PAUSE).await;
        }
    }
}

/// A gRPC failure as one line: the server's own words, or the root cause if it was not reached.
pub fn explain(status: tonic::Status) -> anyhow::Error {
    let causes = std::iter::successors(status.source(), |&cause| cause.source());
    match causes.last() {
        Some(cause) => anyhow!("{cause}"),
        None => anyhow!("{} ({:?})", status.message(), status.code()),
    }
}

/// Fetches a small page from one of our servers.
pub async fn fetch(
    security: &Security,
    url: &str,
    path: &str,
) -> anyhow::Result<(StatusCode, String)> {
    let exchange = async {
        let io = TokioIo::new(security.connect_http2(url).await?);
        let (mut sender, connection) =
            hyper::client::conn::http2::handshake(TokioExecutor::new(), io).await?;
        tokio::spawn(connection);
        let response = sender
            .send_request(Request::get(security.url(url)? + path).body(Empty::<Bytes>::new())?)
            .await?;
        let status = response.status();
        let body = response.into_body().collect().await?.to_bytes();
        Ok((status, String::from_utf8_lossy(&body).trim_end().to_owned()))
    };
    timeout(ANSWER_TIMEOUT, exchange)
        .await
        .context("no answer")?
}

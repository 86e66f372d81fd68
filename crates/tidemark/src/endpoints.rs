//! How the client commands find a cluster and reach it.

use std::collections::BTreeMap;
use std::error::Error;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use http::{Request, StatusCode};
use http_body_util::{BodyExt, Empty};
use hyper_util::rt::{TokioExecutor, TokioIo};
use tidemark_net::{Security, SecurityArgs, parse_endpoint};
use tidemark_proto::etcdserverpb::cluster_client::ClusterClient;
use tidemark_proto::etcdserverpb::kv_client::KvClient;
use tidemark_proto::etcdserverpb::maintenance_client::MaintenanceClient;
use tidemark_proto::etcdserverpb::{MemberListRequest, RangeRequest, StatusRequest};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tonic::Code;
use tonic::transport::Channel;

use crate::manifest::{self, Manifest};

pub const DEFAULT_ENDPOINT: &str = "http://127.0.0.1:7400";
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// A member answers from its own memory. A cache that has lost its store does not answer at all.
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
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

/// What a probe learned of one endpoint.
struct Probed {
    /// Zero if it did not say.
    cluster_id: u64,
    channel: anyhow::Result<Channel>,
}

impl Cluster {
    /// A channel to an endpoint that proves it can reach a leader. Choosing before a write is sent
    /// means that no write ever has to be sent twice.
    ///
    /// A machine that has lost its disk can come back as an empty cluster of its own. So the choice
    /// is from the cluster that most endpoints name, or else from the only one that any names.
    pub async fn connect(&self) -> anyhow::Result<Channel> {
        Ok(self.choose().await?.0)
    }

    /// As [`Self::connect`], for a command whose result replaces data. If most endpoints are silent,
    /// the cluster that answers must be large enough to be theirs too.
    pub async fn connect_to_copy(&self) -> anyhow::Result<Channel> {
        let (channel, agreeing) = self.choose().await?;
        if !self.is_majority(agreeing) {
            let mut client = ClusterClient::new(channel.clone());
            let listed = client.member_list(MemberListRequest::default()).await;
            let members = listed.map_err(explain)?.into_inner().members.len();
            ensure!(
                self.is_majority(members),
                "only {agreeing} of {} addresses answered, for a cluster of {members}, which may be \
                 another than theirs: name only the addresses of the cluster that you mean",
                self.endpoints.len()
            );
        }
        Ok(channel)
    }

    fn is_majority(&self, count: usize) -> bool {
        2 * count > self.endpoints.len()
    }

    /// Also returns how many endpoints have named the chosen cluster.
    async fn choose(&self) -> anyhow::Result<(Channel, usize)> {
        let probes = self.endpoints.iter();
        let mut probes =
            FuturesUnordered::from_iter(probes.map(async |url| (url, self.probe(url).await)));
        let mut clusters = BTreeMap::<u64, Vec<&str>>::new();
        let (mut usable, mut failure) = (BTreeMap::new(), None);
        while let Some((url, probed)) = probes.next().await {
            let id = probed.cluster_id;
            if id != 0 || probed.channel.is_ok() {
                clusters.entry(id).or_default().push(url);
            }
            match probed.channel {
                Ok(channel) => _ = usable.entry(id).or_insert(channel),
                Err(error) => failure = Some(error.context(format!("cannot use {url}"))),
            }
            let agreeing = clusters.get(&id).map_or(0, Vec::len);
            if let Some(channel) = usable.get(&id).filter(|_| self.is_majority(agreeing)) {
                return Ok((channel.clone(), agreeing));
            }
        }
        let describe = |(id, urls): (&u64, &Vec<&str>)| format!("{id:x} at {}", urls.join(", "));
        ensure!(
            clusters.len() <= 1,
            "the addresses lead to different clusters, and no majority serves one: {}",
            Vec::from_iter(clusters.iter().map(describe)).join("; ")
        );
        match usable.pop_first() {
            Some((id, channel)) => Ok((channel, clusters[&id].len())),
            None => Err(failure.expect("there is an endpoint")),
        }
    }

    async fn probe(&self, url: &str) -> Probed {
        let mut cluster_id = 0;
        let attempt = async {
            let channel = self.security.dialer().channel(url)?;
            await_leader(&channel, &mut cluster_id).await?;
            Ok(channel)
        };
        let channel = attempt.await;
        Probed {
            cluster_id,
            channel,
        }
    }
}

/// Keeps trying during an election or a failover, but fails at once if nothing listens. Sets
/// `cluster_id` if the server names its cluster, which one without a leader can do too.
async fn await_leader(channel: &Channel, cluster_id: &mut u64) -> anyhow::Result<()> {
    let deadline = Instant::now() + ANSWER_TIMEOUT;
    let mut maintenance = MaintenanceClient::new(channel.clone());
    if let Ok(Ok(status)) = timeout(STATUS_TIMEOUT, maintenance.status(StatusRequest {})).await {
        *cluster_id = status.into_inner().header.unwrap_or_default().cluster_id;
    }
    let mut client = KvClient::new(channel.clone());
    loop {
        let probe = RangeRequest {
            key: Bytes::from_static(b"health"),
            count_only: true,
            ..Default::default()
        };
        let answer = timeout_at(deadline, client.range(probe)).await;
        let status = match answer.ok().context("no answer")? {
            Ok(answer) => {
                *cluster_id = answer.into_inner().header.unwrap_or_default().cluster_id;
                return Ok(());
            }
            Err(status) => status,
        };
        let is_passing = status.code() == Code::Unavailable && status.source().is_none();
        if !is_passing || Instant::now() + 2 * RETRY_PAUSE > deadline {
            return Err(explain(status));
        }
        sleep(RETRY_PAUSE).await;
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

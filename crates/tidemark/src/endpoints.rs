//! How the client commands find a cluster and reach it.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::error::Error;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use http::header::HOST;
use http::{Request, StatusCode, Uri};
use http_body_util::{BodyExt, Empty};
use hyper_util::rt::TokioIo;
use tidemark_net::{Security, SecurityArgs, parse_endpoint};
use tidemark_proto::etcdserverpb::cluster_client::ClusterClient;
use tidemark_proto::etcdserverpb::kv_client::KvClient;
use tidemark_proto::etcdserverpb::maintenance_client::MaintenanceClient;
use tidemark_proto::etcdserverpb::{Member, MemberListRequest, RangeRequest, StatusRequest};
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
#[derive(Clone)]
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

/// What one endpoint says of its cluster.
#[derive(Default)]
struct Claim {
    /// Zero if it did not say.
    cluster_id: u64,
    /// The member that answered, and all members. `None` if it did not say.
    roster: Option<(u64, BTreeSet<u64>)>,
}

impl Claim {
    /// A machine that has lost its disk can found a cluster with the id of the one that it left,
    /// since etcd derives that from its flags. But it then lists only itself.
    fn contradicts(&self, other: &Self) -> bool {
        let are_strangers = match (&self.roster, &other.roster) {
            (Some((one, ones)), Some((other, others))) => {
                !ones.contains(other) || !others.contains(one)
            }
            _ => false,
        };
        self.cluster_id != other.cluster_id || are_strangers
    }

    fn supports(&self, other: &Self) -> bool {
        self.roster.is_some() == other.roster.is_some() && !self.contradicts(other)
    }
}

impl Cluster {
    /// A channel to an endpoint that proves it can reach a leader. Choosing before a write is sent
    /// means that no write ever has to be sent twice.
    ///
    /// A machine that has lost its disk can come back as an empty cluster of its own. So the choice
    /// is from the cluster that most endpoints name, or else from the only one that any names.
    /// If most are silent, the cluster that answers must be large enough to be theirs too, unless the
    /// endpoints may be caches, of which any number can stand before one member.
    pub async fn connect(&self) -> anyhow::Result<Channel> {
        // Our members have one URL for clients and peers. A cache gives its own for the clients'.
        let is_from_cache = |member: &Member| member.client_ur_ls != member.peer_ur_ls;
        self.connect_excusing(is_from_cache).await
    }

    /// As [`Self::connect`] but with no exception for caches, for a command whose result replaces data.
    pub async fn connect_to_copy(&self) -> anyhow::Result<Channel> {
        self.connect_excusing(|_| false).await
    }

    /// As [`Self::connect`] but for a cluster of any size, since the silent endpoints may be the
    /// members that are about to be added.
    pub async fn connect_for_members(&self) -> anyhow::Result<Channel> {
        Ok(self.choose().await?.0)
    }

    async fn connect_excusing(&self, is_excuse: fn(&Member) -> bool) -> anyhow::Result<Channel> {
        let (channel, agreeing) = self.choose().await?;
        if !self.is_majority(agreeing) {
            let mut client = ClusterClient::new(channel.clone());
            let listed = client.member_list(MemberListRequest::default()).await;
            let members = listed.map_err(explain)?.into_inner().members;
            ensure!(
                self.is_majority(members.len()) || members.iter().any(is_excuse),
                "only {agreeing} of {} addresses answered, for a cluster of {}, which may be \
                 another than theirs: name only the addresses of the cluster that you mean",
                self.endpoints.len(),
                members.len()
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
        let (mut claims, mut usable, mut failure) = (Vec::new(), Vec::new(), None);
        let mut best = None;
        while let Some((url, (claim, channel))) = probes.next().await {
            let has_claim = claim.cluster_id != 0 || channel.is_ok();
            match channel {
                Ok(channel) => usable.push((channel, claims.len())),
                Err(error) => failure = Some(error.context(format!("cannot use {url}"))),
            }
            claims.extend(has_claim.then_some((url, claim)));
            let with_support = |(channel, at): &(Channel, usize)| {
                let supporters = claims.iter().filter(|(_, it)| it.supports(&claims[*at].1));
                (channel.clone(), supporters.count())
            };
            best = (usable.iter().map(with_support)).min_by_key(|(_, count)| Reverse(*count));
            if let Some(chosen) = best.take_if(|(_, count)| self.is_majority(*count)) {
                return Ok(chosen);
            }
        }
        let is_disputed = |claim| claims.iter().any(|(_, other)| other.contradicts(claim));
        let describe = |(url, claim): &(&String, Claim)| match &claim.roster {
            Some((_, all)) => format!("{:x} (members: {}) at {url}", claim.cluster_id, all.len()),
            None => format!("{:x} at {url}", claim.cluster_id),
        };
        ensure!(
            !claims.iter().any(|(_, claim)| is_disputed(claim)),
            "the addresses lead to different clusters, and no majority serves one: {}",
            Vec::from_iter(claims.iter().map(describe)).join("; ")
        );
        best.ok_or_else(|| failure.expect("there is an endpoint"))
    }

    async fn probe(&self, url: &str) -> (Claim, anyhow::Result<Channel>) {
        let mut claim = Claim::default();
        let attempt = async {
            let channel = self.security.dialer().channel(url)?;
            let leader = await_leader(&channel, &mut claim.cluster_id);
            let (leader, roster) = tokio::join!(leader, roster(&channel));
            claim.roster = roster;
            leader.map(|()| channel)
        };
        let channel = attempt.await;
        (claim, channel)
    }
}

/// `None` too from a member that is loading or has been removed, which does not list itself.
async fn roster(channel: &Channel) -> Option<(u64, BTreeSet<u64>)> {
    let mut client = ClusterClient::new(channel.clone());
    let listed = timeout(
        STATUS_TIMEOUT,
        client.member_list(MemberListRequest::default()),
    );
    let listed = listed.await.ok()?.ok()?.into_inner();
    let own = listed.header?.member_id;
    let all = BTreeSet::from_iter(listed.members.iter().map(|member| member.id));
    all.contains(&own).then_some((own, all))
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

/// Fetches a small page. It uses HTTP/1.1, because an etcd without TLS takes all HTTP/2 for gRPC.
pub async fn fetch(
    security: &Security,
    url: &str,
    path: &str,
) -> anyhow::Result<(StatusCode, String)> {
    let exchange = async {
        let io = TokioIo::new(security.connect(url).await?);
        let (mut sender, connection) = hyper::client::conn::http1::handshake(io).await?;
        tokio::spawn(connection);
        let server: Uri = security.url(url)?.parse()?;
        let host = server.authority().context("its URL has no host")?;
        let request = Request::get(path).header(HOST, host.as_str());
        let response = (sender.send_request(request.body(Empty::<Bytes>::new())?)).await?;
        let status = response.status();
        let body = response.into_body().collect().await?.to_bytes();
        Ok((status, String::from_utf8_lossy(&body).trim_end().to_owned()))
    };
    timeout(ANSWER_TIMEOUT, exchange)
        .await
        .context("no answer")?
}

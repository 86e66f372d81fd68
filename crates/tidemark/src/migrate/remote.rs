//! Reads all keys and leases of a server that speaks etcd v3: an etcd, or our own store.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use tidemark_kv::Error;
use tidemark_kv::validate::{MAX_KEY_BYTES, MAX_VALUE_BYTES};
use tidemark_net::{SecurityArgs, held_open, parse_endpoint};
use tidemark_proto::etcdserverpb::cluster_client::ClusterClient;
use tidemark_proto::etcdserverpb::kv_client::KvClient;
use tidemark_proto::etcdserverpb::lease_client::LeaseClient;
use tidemark_proto::etcdserverpb::maintenance_client::MaintenanceClient;
use tidemark_proto::etcdserverpb::watch_client::WatchClient;
use tidemark_proto::etcdserverpb::watch_request::RequestUnion;
use tidemark_proto::etcdserverpb::{
    LeaseKeepAliveRequest, LeaseLeasesRequest, LeaseTimeToLiveRequest, MemberListRequest,
    RangeRequest, RangeResponse, ResponseHeader, StatusRequest, WatchCreateRequest, WatchRequest,
};
use tidemark_proto::mvccpb::{Event, KeyValue};
use tidemark_proto::tidemark::v1::lone_store_client::LoneStoreClient;
use tokio::time::timeout;
use tonic::transport::Channel;

use crate::client::EVERYTHING;
use crate::endpoints::{ANSWER_TIMEOUT, Cluster, explain};
use crate::pages::Pages;

/// Even if every key and value has the largest size, a page stays under gRPC's 2 GiB.
const PAGE_KEYS: i64 = (2_000_000_000 / (MAX_KEY_BYTES + MAX_VALUE_BYTES)) as i64;
const EVENT_TIMEOUT: Duration = Duration::from_secs(30);
/// How many small calls are in flight at once.
pub const CALLS_AT_ONCE: usize = 32;
/// Enough to meet each member behind a proxy that deals calls out.
const LEASE_LIST_ATTEMPTS: usize = 8;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);

/// How to reach the etcd. The names are kube-apiserver's, so its values can be pasted.
#[derive(clap::Args)]
#[command(next_help_heading = "etcd", about = None, long_about = None)]
pub struct EtcdArgs {
    /// The etcd's client addresses
    #[arg(long, required = true, value_name = "URL,..", value_delimiter = ',', value_parser = parse_endpoint)]
    etcd_servers: Vec<String>,
    /// PEM bundle of the authorities that sign the etcd's certificates
    #[arg(long, value_name = "FILE")]
    etcd_cafile: Option<PathBuf>,
    /// PEM certificate to present to the etcd
    #[arg(long, value_name = "FILE", requires_all = ["etcd_cafile", "etcd_keyfile"])]
    etcd_certfile: Option<PathBuf>,
    /// PEM private key of that certificate
    #[arg(long, value_name = "FILE", requires = "etcd_certfile")]
    etcd_keyfile: Option<PathBuf>,
}

impl EtcdArgs {
    pub async fn connect(self) -> anyhow::Result<Remote> {
        let is_secure = self
            .etcd_servers
            .iter()
            .any(|url| url.starts_with("https:"));
        ensure!(
            !is_secure || self.etcd_cafile.is_some(),
            "an https address needs --etcd-cafile"
        );
        let security = SecurityArgs {
            ca: self.etcd_cafile,
            cert: self.etcd_certfile,
            key: self.etcd_keyfile,
            ..SecurityArgs::default()
        };
        let cluster = Cluster {
            endpoints: self.etcd_servers,
            caches: Vec::new(),
            security: security.load_for_dialing()?,
        };
        Remote::connect(cluster).await
    }
}

/// Keys with their values, in key order.
pub type Pairs<'a> = BoxStream<'a, anyhow::Result<KeyValue>>;

/// How much a server held at one moment.
#[derive(Clone, Copy)]
pub struct Extent {
    pub revision: i64,
    pub keys: i64,
}

pub type Leases = BTreeMap<i64, Lease>;

pub struct Lease {
    /// In seconds.
    pub granted_ttl: i64,
    /// It cannot expire before this. If it ends sooner, a client has revoked it.
    pub lasts_until: Instant,
    pub keys: Vec<Bytes>,
}

pub struct Remote {
    cluster: Cluster,
    /// To one of its endpoints.
    channel: Channel,
}

impl Remote {
    pub async fn connect(cluster: Cluster) -> anyhow::Result<Self> {
        let channel = cluster.connect_to_copy().await?;
        Ok(Self { cluster, channel })
    }

    /// Chooses among the endpoints again, since the one in use may have failed.
    pub async fn reconnect(&self) -> anyhow::Result<Self> {
        Self::connect(self.cluster.clone()).await
    }

    /// Tells its caches that no client holds a revision of a lost history, and returns its revision.
    pub async fn accept_restore(&self) -> anyhow::Result<i64> {
        tidemark_mirror::restores::accept_restore(&self.channel, std::time::SystemTime::now()).await
    }

    /// Gives every key a new revision if a restore needs that, and returns how many there were.
    pub async fn rewrite_reused_keys(&self) -> anyhow::Result<Option<usize>> {
        tidemark_mirror::restores::rewrite_reused_keys(&self.channel).await
    }

    pub fn kv(&self) -> KvClient<Channel> {
        KvClient::new(self.channel.clone()).max_decoding_message_size(usize::MAX)
    }

    pub fn lease(&self) -> LeaseClient<Channel> {
        LeaseClient::new(self.channel.clone()).max_decoding_message_size(usize::MAX)
    }

    pub fn maintenance(&self) -> MaintenanceClient<Channel> {
        MaintenanceClient::new(self.channel.clone())
    }

    pub fn lone_store(&self) -> LoneStoreClient<Channel> {
        LoneStoreClient::new(self.channel.clone())
    }

    pub fn endpoints(&self) -> &[String] {
        &self.cluster.endpoints
    }

    /// Whether this same cluster answers at `url`, under whatever name or through whatever proxy.
    pub async fn answers_at(&self, url: &str) -> anyhow::Result<bool> {
        let other = async { cluster_id(self.cluster.security.dialer().channel(url)?).await };
        let (own, other) = tokio::join!(cluster_id(self.channel.clone()), other);
        Ok(other.ok() == Some(own?))
    }

    async fn range(&self, request: RangeRequest) -> anyhow::Result<RangeResponse> {
        Ok(self
            .kv()
            .range(request)
            .await
            .map_err(explain)?
            .into_inner())
    }

    pub async fn get(&self, key: Bytes) -> anyhow::Result<Option<KeyValue>> {
        let request = RangeRequest {
            key,
            ..Default::default()
        };
        Ok(self.range(request).await?.kvs.pop())
    }

    /// A consistent count, so it includes every acknowledged write.
    pub async fn extent(&self) -> anyhow::Result<Extent> {
        let request = RangeRequest {
            key: EVERYTHING,
            range_end: EVERYTHING,
            count_only: true,
            ..Default::default()
        };
        let counted = self.range(request).await?;
        Ok(Extent {
            revision: counted.header.context("the answer has no header")?.revision,
            keys: counted.count,
        })
    }

    /// Whether it is our store and read-only, and so neither renews nor ends any lease. The alarm
    /// does not show that, since etcd renews leases under it. Call it after a consistent read.
    pub async fn has_frozen_leases(&self) -> anyhow::Result<bool> {
        let status = self.maintenance().status(StatusRequest {}).await;
        let errors = status.map_err(explain)?.into_inner().errors;
        Ok(errors.contains(&Error::ReadOnly.to_string()))
    }

    /// Every key of `extent`. Logs how far `activity` has got as they are taken.
    pub fn pairs(&self, extent: Extent, activity: &'static str) -> Pairs<'_> {
        self.read_all(extent, activity, false)
    }

    /// The same without the values.
    pub fn keys(&self, extent: Extent, activity: &'static str) -> Pairs<'_> {
        self.read_all(extent, activity, true)
    }

    fn read_all(&self, extent: Extent, activity: &'static str, keys_only: bool) -> Pairs<'_> {
        let pages = Pages::at_one_revision(RangeRequest {
            key: EVERYTHING,
            range_end: EVERYTHING,
            revision: extent.revision,
            limit: PAGE_KEYS,
            keys_only,
            ..Default::default()
        });
        let pages = stream::try_unfold(pages, move |mut pages| async move {
            let page = pages.next(|request| self.range(request)).await?;
            anyhow::Ok(page.map(|page| (stream::iter(page.kvs).map(Ok), pages)))
        });
        let (mut done, mut reported) = (0, Instant::now());
        let report = move |_: &KeyValue| {
            done += 1;
            if done == extent.keys || reported.elapsed() >= PROGRESS_INTERVAL {
                tracing::info!("{activity}: {done} of {} keys", extent.keys);
                reported = Instant::now();
            }
        };
        pages.try_flatten().inspect_ok(report).boxed()
    }

    /// The changes of all keys after the revision `after`, at least up to `through`.
    pub async fn events(&self, after: i64, through: i64) -> anyhow::Result<Vec<Event>> {
        let (mut events, mut reached) = (Vec::new(), after);
        if reached == through {
            return Ok(events);
        }
        ensure!(after < through, "its revision has gone back");
        let create = RequestUnion::CreateRequest(WatchCreateRequest {
            key: EVERYTHING,
            range_end: EVERYTHING,
            start_revision: after + 1,
            prev_kv: true,
            ..Default::default()
        });
        let (requests, _open) = held_open([WatchRequest {
            request_union: Some(create),
        }]);
        let mut client =
            WatchClient::new(self.channel.clone()).max_decoding_message_size(usize::MAX);
        let watch = client.watch(requests).await;
        let mut watch = watch.map_err(explain)?.into_inner();
        // Every revision has an event, and a response holds whole revisions.
        while reached < through {
            let response = timeout(EVENT_TIMEOUT, watch.message()).await;
            let response = response
                .context("its events do not arrive")?
                .map_err(explain)?;
            let response = response.filter(|response| !response.canceled);
            let response = response.context("it has ended the watch, perhaps by compacting")?;
            let last = response.events.last().and_then(|event| event.kv.as_ref());
            reached = last.map_or(reached, |pair| pair.mod_revision);
            events.extend(response.events);
        }
        Ok(events)
    }

    /// Every lease that was granted before this call, and has not ended.
    ///
    /// etcd lists them from one member's own state, which behind a balancer may lag. So a list counts
    /// only if its member has answered a linearizable read since this call began.
    pub async fn lease_ids(&self) -> anyhow::Result<BTreeSet<i64>> {
        let author =
            |header: Option<ResponseHeader>| header.map(|it| (it.cluster_id, it.member_id));
        let mut current = BTreeSet::new();
        for attempt in 1..=LEASE_LIST_ATTEMPTS {
            // The number varies, or a proxy that takes turns could keep reads and lists apart.
            for _ in 0..attempt {
                // Unlike a read of keys, a cache passes this one on, as it does the list.
                let mut client = ClusterClient::new(self.channel.clone());
                let read = client.member_list(MemberListRequest { linearizable: true });
                current.extend(author(read.await.map_err(explain)?.into_inner().header));
            }
            let listed = self.lease().lease_leases(LeaseLeasesRequest {}).await;
            let listed = listed.map_err(explain)?.into_inner();
            if author(listed.header).is_some_and(|it| current.contains(&it)) {
                return Ok(listed.leases.iter().map(|lease| lease.id).collect());
            }
        }
        bail!(
            "its leases are listed by a member that answers no read, and may lag: name a member's \
             own address, and no proxy"
        )
    }

    /// Those of `ids` that are live, by the leader's word.
    pub async fn live_leases(&self, ids: BTreeSet<i64>) -> anyhow::Result<Leases> {
        stream::iter(ids)
            .map(async |id| Ok(self.live_lease(id).await?.map(|lease| (id, lease))))
            .buffer_unordered(CALLS_AT_ONCE)
            .try_filter_map(async |live| Ok(live))
            .try_collect()
            .await
    }

    /// `None` once the lease has ended.
    pub async fn live_lease(&self, id: i64) -> anyhow::Result<Option<Lease>> {
        let (request, asked) = (LeaseTimeToLiveRequest { id, keys: true }, Instant::now());
        let answer = self.lease().lease_time_to_live(request).await;
        let answer = answer.map_err(explain)?.into_inner();
        Ok((answer.granted_ttl > 0).then(|| Lease {
            granted_ttl: answer.granted_ttl,
            lasts_until: asked + Duration::from_secs(answer.ttl.clamp(0, u32::MAX.into()) as u64),
            keys: answer.keys,
        }))
    }

    /// Gives a lease its whole time again. Returns false if it has ended.
    pub async fn renew(&self, id: i64) -> anyhow::Result<bool> {
        let (requests, _open) = held_open([LeaseKeepAliveRequest { id }]);
        let answers = self.lease().lease_keep_alive(requests).await;
        let answer = answers.map_err(explain)?.into_inner().message().await;
        Ok(answer.map_err(explain)?.context("no answer")?.ttl > 0)
    }
}

async fn cluster_id(channel: Channel) -> anyhow::Result<u64> {
    let mut client = MaintenanceClient::new(channel);
    let status = timeout(ANSWER_TIMEOUT, client.status(StatusRequest {})).await;
    let header = status?.map_err(explain)?.into_inner().header;
    Ok(header.context("the answer has no header")?.cluster_id)
}

#[cfg(test)]
mod tests {
    use prost::Message;

    use super::*;

    #[test]
    fn a_page_of_the_largest_values_fits_a_message() {
        let largest = KeyValue {
            key: vec![0; MAX_KEY_BYTES].into(),
            value: vec![0; MAX_VALUE_BYTES].into(),
            create_revision: i64::MAX,
            mod_revision: i64::MAX,
            version: i64::MAX,
            lease: -1,
        };
        let page = RangeResponse {
            kvs: vec![largest; PAGE_KEYS as usize],
            ..Default::default()
        };
        assert!(page.encoded_len() < i32::MAX as usize);
    }
}

//! The keys in etcd by which caches find and admit each other.
//!
//! A cache's offer names its address, its certificate and the hash of its token. An etcd without users
//! lets whoever can write one read everything, so a caller whose token is on offer gains no right by
//! its call. With users that does not follow, and the caches share nothing.
//!
//! An offer has no lease, and costs etcd one write for each start. That of a cache which has gone only
//! costs a dial, and is replaced by the next one at its address.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use parking_lot::Mutex;
use prost::Message;
use sha2::{Digest, Sha256};
use tidemark_history::KeyRange;
use tidemark_kube::own_keys::{OFFERS, name_of_range};
use tidemark_proto::etcdserverpb::auth_client::AuthClient;
use tidemark_proto::etcdserverpb::kv_client::KvClient;
use tidemark_proto::etcdserverpb::request_op::Request::{RequestDeleteRange, RequestPut};
use tidemark_proto::etcdserverpb::{
    AuthStatusRequest, DeleteRangeRequest, PutRequest, RangeRequest, RequestOp, TxnRequest,
};
use tidemark_proto::tidemark::v1::Offer;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tonic::transport::Channel;

use super::PeerPort;
use crate::Peers;
use crate::cuts::LARGE_STORE_BYTES;
use crate::timing::PROBE_TIMEOUT;
use crate::upstream::Upstream;
use crate::upstream::members::Continuity;
use crate::upstream::refill::Rank;

/// Each full cache costs etcd a watch of all keys, so no cluster comes near this. The oldest make way.
const MOST_OFFERS: usize = 64;
/// Callers with made-up tokens cannot make a cache read the offers more often.
const READING_PAUSE: Duration = Duration::from_millis(25);
/// For so long, a reading admits the tokens in it.
const READING_LIFETIME: Duration = Duration::from_secs(5);
/// How often a cache looks whether its store has become large, or its certificate has changed.
const REVIEW_INTERVAL: Duration = Duration::from_secs(1);
/// How often it checks that its offer is still there, or tries again to write it.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Offers {
    latest: Mutex<Option<Reading>>,
    /// Held during a reading.
    turn: tokio::sync::Mutex<()>,
    /// When etcd last said that it has no users.
    lacked_users: tokio::sync::Mutex<Option<Instant>>,
    written: Mutex<Option<Offer>>,
    /// Asks for a write of the offer, whatever etcd holds.
    rewrite: Notify,
    /// Told of each caller that was not known, so that a starting cache calls it back at once.
    pub newcomer: Notify,
}

#[derive(Clone)]
struct Reading {
    began: Instant,
    continuity: Continuity,
    /// With their keys, the oldest first.
    offers: Arc<[(Bytes, Offer)]>,
}

pub fn hash_of(token: &[u8]) -> Bytes {
    Bytes::copy_from_slice(&Sha256::digest(token))
}

/// The rank of the cache whose token has this hash.
pub fn rank_of(token_hash: &[u8]) -> Rank {
    (token_hash.first_chunk()).map_or(0, |bytes| Rank::from_le_bytes(*bytes))
}

/// Only caches of the same keys see each other's offers.
fn key_prefix(upstream: &Upstream) -> String {
    format!("{OFFERS}{}_", name_of_range(&upstream.keys().start))
}

/// Calls etcd on the connection that the probes trust.
async fn call<T, F: Future<Output = tonic::Result<tonic::Response<T>>>>(
    upstream: &Upstream,
    call: impl FnOnce(Channel) -> F,
) -> anyhow::Result<T> {
    let channel = upstream.members.preferred().probed_channel();
    let answer = call(channel.context("it has no connection to etcd")?);
    Ok(timeout(PROBE_TIMEOUT, answer).await??.into_inner())
}

impl Offers {
    pub fn was_written(&self) -> bool {
        self.written.lock().is_some()
    }

    /// Has the store make a new revision.
    pub fn write_again(&self) {
        self.rewrite.notify_one();
    }

    /// All offers, its own among them, as of a moment after this call.
    pub async fn read(&self, upstream: &Upstream) -> anyhow::Result<Arc<[(Bytes, Offer)]>> {
        let asked = Instant::now();
        let _turn = self.turn.lock().await;
        let latest = self.latest.lock().clone();
        match latest {
            Some(latest) if latest.began > asked => return Ok(latest.offers),
            Some(latest) => sleep_until(latest.began + READING_PAUSE).await,
            None => {}
        }
        let (began, continuity) = (Instant::now(), upstream.members.continuity());
        let (key, range_end) = KeyRange::prefix(key_prefix(upstream).as_bytes()).to_etcd();
        let request = RangeRequest {
            key,
            range_end,
            limit: 2 * MOST_OFFERS as i64,
            ..RangeRequest::default()
        };
        let reading = call(upstream, |it| async {
            KvClient::new(it).range(request).await
        });
        let outcome = reading.await;
        // A failed reading admits nobody, and is followed by the same pause.
        let mut found = (outcome.as_ref()).map_or_else(|_| Vec::new(), |it| it.kvs.clone());
        found.sort_by_key(|it| it.mod_revision);
        let offers =
            (found.into_iter()).filter_map(|it| Some((it.key, Offer::decode(it.value).ok()?)));
        let offers = Arc::from_iter(offers);
        *self.latest.lock() = Some(Reading {
            began,
            continuity,
            offers: offers.clone(),
        });
        outcome.map(|_| offers)
    }

    /// Whether `token` is that of a cache which etcd lets read all that this one holds.
    pub async fn admits(&self, upstream: &Upstream, token: &[u8]) -> anyhow::Result<bool> {
        let hash = hash_of(token);
        let is_among = |offers: &[(Bytes, Offer)]| offers.iter().any(|it| it.1.token_hash == hash);
        let is_known = self.latest.lock().as_ref().is_some_and(|it| {
            it.began.elapsed() < READING_LIFETIME
                && it.continuity == upstream.members.continuity()
                && is_among(&it.offers)
        });
        if !is_known {
            if !is_among(&self.read(upstream).await?) {
                return Ok(false);
            }
            self.newcomer.notify_one();
        }
        self.check_lack_of_users(upstream).await.map(|()| true)
    }

    /// Each question takes an entry of etcd's log.
    async fn check_lack_of_users(&self, upstream: &Upstream) -> anyhow::Result<()> {
        let mut lacked_users = self.lacked_users.lock().await;
        if lacked_users.is_none_or(|at| at.elapsed() >= READING_LIFETIME) {
            let began = Instant::now();
            let request = AuthStatusRequest {};
            let asking = call(upstream, |it| async move {
                AuthClient::new(it).auth_status(request).await
            });
            let status = asking
                .await
                .context("etcd does not say that it has no users")?;
            ensure!(
                !status.enabled,
                "etcd has users, whose rights only it knows"
            );
            *lacked_users = Some(began);
        }
        Ok(())
    }

    /// Writes this cache's offer, unless that is among the `present` ones.
    pub async fn write(
        &self,
        upstream: &Upstream,
        port: &PeerPort,
        present: &[(Bytes, Offer)],
    ) -> anyhow::Result<()> {
        self.check_lack_of_users(upstream).await?;
        let own = own_offer(port).await?;
        if !present.iter().any(|(_, it)| *it == own) {
            let address = own.url.rsplit('/').next().unwrap_or_default();
            let put = RequestPut(PutRequest {
                key: format!("{}{address}", key_prefix(upstream)).into(),
                value: own.encode_to_vec().into(),
                ..PutRequest::default()
            });
            let others = Vec::from_iter(present.iter().filter(|(_, it)| it.url != own.url));
            let oldest = &others[..(others.len() + 1).saturating_sub(MOST_OFFERS)];
            let deletions = oldest.iter().map(|(key, _)| {
                RequestDeleteRange(DeleteRangeRequest {
                    key: key.clone(),
                    ..DeleteRangeRequest::default()
                })
            });
            let writes = deletions.chain([put]).map(Some);
            let request = TxnRequest {
                success: writes.map(|request| RequestOp { request }).collect(),
                ..TxnRequest::default()
            };
            call(upstream, |it| async {
                KvClient::new(it).txn(request).await
            })
            .await?;
        }
        *self.written.lock() = Some(own);
        Ok(())
    }

    /// Writes the offer of a running cache if it is missing or out of date. It leaves one that another
    /// process has put in its place, since two machines may both name an address on loopback.
    async fn renew(&self, upstream: &Upstream, port: &PeerPort) -> anyhow::Result<()> {
        let (present, own) = (self.read(upstream).await?, own_offer(port).await?);
        let is_unchanged = self.written.lock().as_ref() == Some(&own);
        match is_unchanged && present.iter().any(|(_, it)| it.url == own.url) {
            true => Ok(()),
            false => self.write(upstream, port, &present).await,
        }
    }
}

async fn own_offer(port: &PeerPort) -> anyhow::Result<Offer> {
    Ok(Offer {
        url: (port.url.clone().await).context("it does not know its own address")?,
        fingerprint: port.dialer.fingerprint(),
        token_hash: hash_of(&port.token),
    })
}

/// Keeps the cache on offer while it has a copy that is worth taking.
pub async fn keep_offered(upstream: Arc<Upstream>) -> anyhow::Error {
    let (offers, mut has_warned) = (&upstream.peers.offers, false);
    let mut tried: Option<(Instant, Bytes)> = None;
    loop {
        if timeout(REVIEW_INTERVAL, offers.rewrite.notified())
            .await
            .is_ok()
        {
            while let Some(port) = upstream.peer_port()
                && offers.write(&upstream, port, &[]).await.is_err()
            {
                sleep(REVIEW_INTERVAL).await;
            }
        }
        let view = upstream.history.view();
        let is_worth_it = view.has_state
            && (view.head.bytes() >= LARGE_STORE_BYTES
                || upstream.settings.peers == Peers::Always
                || offers.was_written());
        drop(view);
        let Some(port) = upstream.peer_port().filter(|_| is_worth_it) else {
            continue;
        };
        let fingerprint = port.dialer.fingerprint();
        if (tried.as_ref())
            .is_some_and(|(at, it)| at.elapsed() < RENEWAL_INTERVAL && *it == fingerprint)
        {
            continue;
        }
        tried = Some((Instant::now(), fingerprint));
        if let Err(why) = offers.renew(&upstream, port).await
            && !std::mem::replace(&mut has_warned, true)
        {
            tracing::info!(
                "cannot offer this cache's copy to others, which will read etcd: {why:#}"
            );
        }
    }
}

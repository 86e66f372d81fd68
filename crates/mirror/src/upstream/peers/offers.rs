//! The keys in etcd by which caches find and admit each other.
//!
//! A cache's offer names its address, its certificate and the key of its calls. An etcd without users
//! lets whoever can write one read everything. So a caller that has just written its offer gains no right
//! by taking what etcd held at that write. Nor does a giver, if it has written its own since the caller's
//! copy began. With users that does not follow, and the caches share nothing.
//!
//! An offer has no lease, and costs etcd one write for each start of any cache. That of a cache which has gone only
//! costs a dial, and is replaced by the next one at its address.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use parking_lot::Mutex;
use prost::Message;
use tidemark_history::{KeyRange, Revision};
use tidemark_kube::own_keys::{OFFERS, name_of_range};
use tidemark_proto::etcdserverpb::auth_client::AuthClient;
use tidemark_proto::etcdserverpb::kv_client::KvClient;
use tidemark_proto::etcdserverpb::request_op::Request::{RequestDeleteRange, RequestPut};
use tidemark_proto::etcdserverpb::{
    AuthStatusRequest, DeleteRangeRequest, PutRequest, RangeRequest, RequestOp, TxnRequest,
};
use tidemark_proto::tidemark::v1::{Offer, ShareRequest};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tonic::transport::Channel;

use super::PeerPort;
use super::credential::{Credential, is_signed_for};
use crate::Peers;
use crate::cuts::LARGE_STORE_BYTES;
use crate::timing::PROBE_TIMEOUT;
use crate::upstream::Upstream;
use crate::upstream::members::Continuity;

/// Each full cache costs etcd a watch of all keys, so no cluster comes near this. The oldest make way.
const MOST_OFFERS: usize = 64;
/// Callers with made-up keys cannot make a cache read the offers more often.
const READING_PAUSE: Duration = Duration::from_millis(25);
/// For so long, a reading admits the callers in it.
const READING_LIFETIME: Duration = Duration::from_secs(5);
/// An offer admits its writer for at most this long. That spans a refusal, a new write and a second call
/// at a busy etcd.
const OFFER_LIFETIME: Duration = Duration::from_secs(10);
/// The least time between two marks, which bounds their number.
const MARK_INTERVAL: Duration = Duration::from_secs(1);
/// How often a cache looks whether its store has become large, or its certificate has changed.
const REVIEW_INTERVAL: Duration = Duration::from_secs(1);
/// How often it checks that its offer is still there, or tries again to write it.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Offers {
    latest: Mutex<Option<Reading>>,
    /// When recent readings began, and etcd's revision then, the oldest first. It is held during a reading.
    marks: tokio::sync::Mutex<VecDeque<(Instant, i64)>>,
    /// When etcd last said that it has no users.
    lacked_users: tokio::sync::Mutex<Option<Instant>>,
    /// The present one, and its number.
    credential: Mutex<Option<(Arc<Credential>, u64)>>,
    /// The store's revision when the present copy began.
    copy_began: Mutex<Revision>,
    /// Its offer, and the revision of that write.
    written: Mutex<Option<(Offer, i64)>>,
    /// When the last write that succeeded began. It is held during [`Offers::write_again`].
    rewritten: tokio::sync::Mutex<Option<Instant>>,
    /// Told of each caller that was not known, so that a starting cache calls it back at once.
    pub newcomer: Notify,
}

#[derive(Clone)]
struct Reading {
    began: Instant,
    continuity: Continuity,
    /// The oldest first.
    offers: Arc<[StoredOffer]>,
}

pub struct StoredOffer {
    key: Bytes,
    pub offer: Offer,
    revision: i64,
    /// The last time at which this cache has seen etcd without that write of it, in the present history.
    written_after: Option<Instant>,
}

impl StoredOffer {
    /// Whether it was written lately, and after every revision that `request` names.
    fn covers(&self, request: &ShareRequest) -> bool {
        (self.written_after).is_some_and(|at| at.elapsed() < OFFER_LIFETIME)
            && request.revision.max(request.offer_after) <= self.revision
    }
}

/// What a giver makes of a caller.
pub enum Admission {
    Granted {
        /// That of its offer.
        receipt: Bytes,
        /// The revision of that offer. etcd may have refused the caller ever since.
        proven_at: Revision,
    },
    /// It has to write its offer again, and so show that etcd still takes it.
    OfferIsOld,
    Refused,
}

/// Only caches of the same keys see each other's offers.
fn key_prefix(upstream: &Upstream) -> String {
    format!("{OFFERS}{}_", name_of_range(&upstream.keys().start))
}

/// Calls etcd on the connection that the probes trust.
pub(super) async fn call<T, F: Future<Output = tonic::Result<tonic::Response<T>>>>(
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

    /// Givers have to show that they could write to etcd after this revision.
    pub fn copy_began(&self) -> Revision {
        *self.copy_began.lock()
    }

    pub fn credential(&self, port: &PeerPort) -> Arc<Credential> {
        let first = || (Arc::new(Credential::derive(&port.secret, 0)), 0);
        self.credential.lock().get_or_insert_with(first).0.clone()
    }

    /// Makes a new credential for a copy from `start`. Its offer has to be written again afterwards.
    pub fn begin_copy(&self, port: &PeerPort, start: Revision) {
        *self.copy_began.lock() = start;
        let mut credential = self.credential.lock();
        let number = credential.as_ref().map_or(0, |(_, number)| number + 1);
        *credential = Some((Arc::new(Credential::derive(&port.secret, number)), number));
    }

    /// All offers, its own among them, as of a moment after this call.
    pub async fn read(&self, upstream: &Upstream) -> anyhow::Result<Arc<[StoredOffer]>> {
        let asked = Instant::now();
        let mut marks = self.marks.lock().await;
        let latest = self.latest.lock().clone();
        match &latest {
            Some(latest) if latest.began > asked => return Ok(latest.offers.clone()),
            Some(latest) => sleep_until(latest.began + READING_PAUSE).await,
            None => {}
        }
        let (began, continuity) = (Instant::now(), upstream.members.continuity());
        let is_continuous = latest.is_some_and(|it| it.continuity == continuity);
        marks.retain(|(at, _)| is_continuous && began - *at < OFFER_LIFETIME);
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
        let outcome = reading.await.and_then(|answer| {
            let revision = answer
                .header
                .context("etcd's answer has no header")?
                .revision;
            if marks
                .back()
                .is_none_or(|(at, _)| began - *at > MARK_INTERVAL)
            {
                marks.push_back((began, revision));
            }
            let mut found = answer.kvs;
            found.sort_by_key(|it| it.mod_revision);
            let offers = found.into_iter().filter_map(|it| {
                let earlier = marks.iter().rfind(|(_, mark)| *mark < it.mod_revision);
                Some(StoredOffer {
                    key: it.key,
                    offer: Offer::decode(it.value).ok()?,
                    revision: it.mod_revision,
                    written_after: earlier.map(|(at, _)| *at),
                })
            });
            Ok(Arc::from_iter(offers))
        });
        // A failed reading admits nobody, and is followed by the same pause.
        *self.latest.lock() = Some(Reading {
            began,
            continuity,
            offers: outcome.as_ref().map_or_else(|_| Arc::default(), Arc::clone),
        });
        outcome
    }

    /// Whether a request is that of a cache which etcd lets read all that this one holds.
    pub async fn admit(
        &self,
        upstream: &Upstream,
        port: &PeerPort,
        request: &ShareRequest,
    ) -> anyhow::Result<Admission> {
        if !is_signed_for(request, &self.own(port).await?) {
            return Ok(Admission::Refused);
        }
        let judge = |offers: &[StoredOffer]| match offers
            .iter()
            .rfind(|it| it.offer.public_key == request.public_key)
        {
            Some(stored) if stored.covers(request) => Admission::Granted {
                receipt: stored.offer.receipt.clone(),
                proven_at: Revision(stored.revision),
            },
            Some(_) => Admission::OfferIsOld,
            None => Admission::Refused,
        };
        let latest = self.latest.lock().clone().filter(|it| {
            it.began.elapsed() < READING_LIFETIME && it.continuity == upstream.members.continuity()
        });
        let admission = match latest.map(|it| judge(&it.offers)) {
            Some(granted @ Admission::Granted { .. }) => granted,
            _ => match judge(&self.read(upstream).await?) {
                Admission::Refused => return Ok(Admission::Refused),
                admission => {
                    self.newcomer.notify_one();
                    admission
                }
            },
        };
        self.check_lack_of_users(upstream).await.map(|()| admission)
    }

    /// Fails unless etcd has taken an offer for the server of `giver` after revision `after`.
    pub async fn check_giver(
        &self,
        upstream: &Upstream,
        giver: &Offer,
        after: i64,
    ) -> anyhow::Result<()> {
        let shows_it = |offers: &[StoredOffer]| {
            offers.iter().any(|it| {
                (&it.offer.url, &it.offer.fingerprint) == (&giver.url, &giver.fingerprint)
                    && it.revision > after
            })
        };
        let latest = self.latest.lock().clone();
        ensure!(
            latest.is_some_and(
                |it| it.continuity == upstream.members.continuity() && shows_it(&it.offers)
            ) || shows_it(&self.read(upstream).await?),
            "it has not written its offer since this copy began, so etcd may refuse it by now"
        );
        Ok(())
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
        present: &[StoredOffer],
    ) -> anyhow::Result<()> {
        self.check_lack_of_users(upstream).await?;
        let own = self.own(port).await?;
        let stored = present.iter().find(|it| it.offer == own);
        let revision = if let Some(stored) = stored {
            stored.revision
        } else {
            let address = own.url.rsplit('/').next().unwrap_or_default();
            let put = RequestPut(PutRequest {
                key: format!("{}{address}", key_prefix(upstream)).into(),
                value: own.encode_to_vec().into(),
                ..PutRequest::default()
            });
            let others = Vec::from_iter(present.iter().filter(|it| it.offer.url != own.url));
            let oldest = &others[..(others.len() + 1).saturating_sub(MOST_OFFERS)];
            let deletions = oldest.iter().map(|it| {
                RequestDeleteRange(DeleteRangeRequest {
                    key: it.key.clone(),
                    ..DeleteRangeRequest::default()
                })
            });
            let writes = deletions.chain([put]).map(Some);
            let request = TxnRequest {
                success: writes.map(|request| RequestOp { request }).collect(),
                ..TxnRequest::default()
            };
            let writing = call(upstream, |it| async {
                KvClient::new(it).txn(request).await
            });
            writing.await?.header.unwrap_or_default().revision
        };
        *self.written.lock() = Some((own, revision));
        Ok(())
    }

    /// Has the offer written at some moment after this call.
    pub async fn write_again(&self, upstream: &Upstream, port: &PeerPort) -> anyhow::Result<()> {
        let asked = Instant::now();
        let mut rewritten = self.rewritten.lock().await;
        if rewritten.is_none_or(|began| began <= asked) {
            let began = Instant::now();
            self.write(upstream, port, &[]).await?;
            *rewritten = Some(began);
        }
        Ok(())
    }

    /// Has the offer written after revision `after`, which etcd has reached.
    pub async fn write_after(
        &self,
        upstream: &Upstream,
        port: &PeerPort,
        after: i64,
    ) -> anyhow::Result<()> {
        let is_later = |(_, revision): &(Offer, i64)| *revision > after;
        if self.written.lock().as_ref().is_some_and(is_later) {
            return Ok(());
        }
        self.write_again(upstream, port).await
    }

    /// Writes the offer of a running cache if it is missing or out of date. It leaves one that another
    /// process has put in its place, since two machines may both name an address on loopback.
    async fn renew(&self, upstream: &Upstream, port: &PeerPort) -> anyhow::Result<()> {
        let (present, own) = (self.read(upstream).await?, self.own(port).await?);
        let is_unchanged = (self.written.lock().as_ref()).is_some_and(|it| it.0 == own);
        match is_unchanged && present.iter().any(|it| it.offer.url == own.url) {
            true => Ok(()),
            false => self.write(upstream, port, &present).await,
        }
    }

    async fn own(&self, port: &PeerPort) -> anyhow::Result<Offer> {
        let credential = self.credential(port);
        Ok(Offer {
            url: (port.url.clone().await).context("it does not know its own address")?,
            fingerprint: port.dialer.fingerprint(),
            public_key: credential.public_key(),
            receipt: credential.receipt.clone(),
        })
    }
}

/// Keeps the cache on offer while it has a copy that is worth taking.
pub async fn keep_offered(upstream: Arc<Upstream>) -> anyhow::Error {
    let (offers, mut has_warned) = (&upstream.peers.offers, false);
    let mut tried: Option<(Instant, Bytes)> = None;
    loop {
        sleep(REVIEW_INTERVAL).await;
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

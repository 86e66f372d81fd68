//! In front of etcd, each cache keeps its report in a key of its own, which ends with a lease.
//!
//! Each write takes a revision, so a report stands until there is news. A steady fleet makes few
//! writes, and one with too few clients to move makes no key.

use std::convert::Infallible;
use std::time::Duration;

use prost::Message;
use tidemark_etcd::WriteError;
use tidemark_etcd::peers::{decode, encode};
use tidemark_history::KeyRange;
use tidemark_kube::own_keys::LOAD_REPORTS;
use tidemark_load::{Post, Report};
use tidemark_proto::etcdserverpb::request_op::Request::RequestPut;
use tidemark_proto::etcdserverpb::{PutRequest, RangeRequest, RequestOp, TxnRequest};
use tidemark_proto::tidemark::v1::LoadReport;
use tokio::time::{Instant, sleep, timeout};
use tonic::Code;

use super::{IDLE_INTERVAL, REFUSAL_PAUSE, TIMEOUT};
use crate::Mirror;

const INTERVAL: Duration = Duration::from_millis(500);
/// The shortest that etcd grants by default.
const LEASE_SECONDS: i64 = 2;
/// Each full cache costs etcd a watch of all keys, so no pool comes near this.
const MOST_PEERS: i64 = 64;

/// The cache's own key.
#[derive(Default)]
struct OwnKey {
    lease: Option<i64>,
    written: Option<Report>,
}

pub async fn exchange(mirror: &Mirror) -> Infallible {
    let (exchange, mut key, mut has_warned) = (&mirror.exchange, OwnKey::default(), false);
    let mut asked = Instant::now();
    loop {
        sleep(INTERVAL).await;
        let is_needed = key.lease.is_some() || exchange.is_needed();
        let is_due = is_needed || asked.elapsed() >= IDLE_INTERVAL;
        let is_usable = mirror.has_window() && mirror.store_kind().is_etcd();
        let Some(own) = (*exchange.own.lock()).filter(|_| is_due && is_usable) else {
            continue;
        };
        asked = Instant::now();
        let round = async {
            if is_needed {
                key.keep_up(mirror, own).await?;
            }
            read_peers(mirror, own).await
        };
        match timeout(TIMEOUT, round).await {
            Ok(Ok(reports)) => exchange.hear(asked, reports),
            Ok(Err(WriteError::Refused(refusal))) if refusal.code() != Code::NotFound => {
                if !std::mem::replace(&mut has_warned, true) {
                    tracing::warn!(
                        "cannot use the keys {LOAD_REPORTS}* in etcd, so this cache gives no clients to others when it is sick or has too many: {}",
                        refusal.message()
                    );
                }
                sleep(REFUSAL_PAUSE).await;
            }
            _ => {}
        }
    }
}

impl OwnKey {
    async fn keep_up(&mut self, mirror: &Mirror, own: Post) -> Result<(), WriteError> {
        let lease = match self.lease {
            Some(lease) if mirror.renew_lease(lease).await? => lease,
            _ => {
                self.written = None;
                *self.lease.insert(mirror.grant_lease(LEASE_SECONDS).await?)
            }
        };
        // A write that fails may still take effect.
        self.written.take_if(|it| own.report.is_news_since(it));
        if self.written.is_none() {
            let put = RequestPut(PutRequest {
                key: format!("{}{:016x}", prefix_of(own.pool), own.report.id).into(),
                value: encode(own).encode_to_vec().into(),
                lease,
                ..PutRequest::default()
            });
            let request = TxnRequest {
                success: vec![RequestOp { request: Some(put) }],
                ..TxnRequest::default()
            };
            mirror.txn(request).await?;
            self.written = Some(own.report);
        }
        Ok(())
    }
}

async fn read_peers(mirror: &Mirror, own: Post) -> Result<Vec<Report>, WriteError> {
    let (key, range_end) = KeyRange::prefix(prefix_of(own.pool).as_bytes()).to_etcd();
    let request = RangeRequest {
        key,
        range_end,
        limit: MOST_PEERS,
        ..RangeRequest::default()
    };
    let found = mirror.range_beside_probes(request).await?.kvs.into_iter();
    let posts = found.filter_map(|it| LoadReport::decode(it.value).ok().map(decode));
    Ok(posts
        .map(|it| it.report)
        .filter(|it| it.id != own.report.id)
        .collect())
}

fn prefix_of(pool: u64) -> String {
    format!("{LOAD_REPORTS}{pool:016x}_")
}

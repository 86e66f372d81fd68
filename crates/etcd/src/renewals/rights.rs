//! Who may renew a lease in front of etcd. Our store checks a lease's keys itself.
//!
//! etcd can only list all of a lease's keys, which may take megabytes. So a caller's renewals of one lease
//! that are under way together share that list.
//!
//! While etcd applies a long write, it takes renewals but lists no keys. A lease that ends loses data, so
//! a renewal whose list is late goes ahead if the caller has granted that lease, has [kept](super::kept) it
//! alive until now, or may write [a key](super::leased_keys) that the cache's copy has on it. Any other waits
//! for the list.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use tidemark_proto::etcdserverpb::{
    LeaseTimeToLiveRequest, LeaseTimeToLiveResponse, RangeRequest, RangeResponse,
};
use tokio::time::{Instant, sleep};
use tonic::{Code, Status};

use super::Renewals;
use super::attempt::Attempt;
use super::granter::is_granter;
use crate::backend::Backend;
use crate::lease::TIME_TO_LIVE;
use crate::rights::{ReadRange, Rights};

/// The shortest lease, renewed after a third of its time, can spare this. If only one member is slow,
/// another has been asked by then.
pub const LIST_PATIENCE: Duration = Duration::from_millis(600);

#[derive(Clone, Copy)]
struct Verdict {
    is_allowed: bool,
    /// It counts for the renewals that came before this.
    as_of: Instant,
}

/// It is locked while a renewal finds out.
type Latest = Arc<tokio::sync::Mutex<Option<Verdict>>>;

/// The verdicts on the renewals that are under way, by lease and caller, each with the number of those.
#[derive(Default)]
pub struct Verdicts(Mutex<HashMap<(i64, Rights), (Latest, usize)>>);

impl Verdicts {
    pub fn share(&self, id: i64, rights: Rights) -> SharedVerdict<'_> {
        let mut all = self.0.lock();
        let (latest, renewals) = all.entry((id, rights)).or_default();
        *renewals += 1;
        SharedVerdict {
            all: self,
            key: (id, rights),
            latest: latest.clone(),
        }
    }
}

/// One renewal's hold on a verdict, which is forgotten with the last.
pub struct SharedVerdict<'a> {
    all: &'a Verdicts,
    key: (i64, Rights),
    latest: Latest,
}

impl SharedVerdict<'_> {
    /// Runs `judging` unless another renewal's ends meanwhile. A refusal ends a lease, so that must have
    /// begun meanwhile too.
    pub async fn allows(
        &self,
        judging: impl Future<Output = Result<bool, Status>>,
    ) -> Result<bool, Status> {
        let asked_at = Instant::now();
        let mut latest = self.latest.lock().await;
        if let Some(verdict) = latest.filter(|it| it.as_of > asked_at) {
            return Ok(verdict.is_allowed);
        }
        let began = Instant::now();
        let is_allowed = judging.await?;
        let as_of = if is_allowed { Instant::now() } else { began };
        *latest = Some(Verdict { is_allowed, as_of });
        Ok(is_allowed)
    }
}

impl Drop for SharedVerdict<'_> {
    fn drop(&mut self) {
        let mut all = self.all.0.lock();
        match all.get_mut(&self.key) {
            Some((_, renewals @ 2..)) => *renewals -= 1,
            _ => _ = all.remove(&self.key),
        }
    }
}

pub async fn may_renew<B: Backend>(
    attempt: &Attempt<'_, B>,
    renewals: &Renewals,
    id: i64,
) -> Result<bool, Status> {
    let call = attempt.call;
    if !call.renewal_needs_keys() || attempt.leads_to_cache() {
        return Ok(true);
    }
    let request = LeaseTimeToLiveRequest { id, keys: true };
    let is_known =
        renewals.kept.includes(id, call.route.rights()) || is_granter(call.route.writer, id);
    let may_go_ahead = async {
        sleep(LIST_PATIENCE).await;
        is_known
            || (renewals.leased_keys.on(id, call.front.view()).await)
                .is_some_and(|keys| call.may_write_any(&keys))
    };
    let lease: LeaseTimeToLiveResponse = tokio::select! {
        biased;
        listed = attempt.ask(TIME_TO_LIVE, request) => listed?,
        true = may_go_ahead => return Ok(true),
    };
    match call.authorize_renewal_at_etcd(attempt, &lease.keys).await {
        Err(refusal) if refusal.code() == Code::PermissionDenied => Ok(false),
        verdict => verdict.map(|()| true),
    }
}

#[async_trait]
impl<B: Backend> ReadRange for Attempt<'_, B> {
    async fn read_range(&self, request: RangeRequest) -> Result<RangeResponse, Status> {
        self.ask("/etcdserverpb.KV/Range", request).await
    }
}

#[tokio::test(start_paused = true)]
async fn a_verdict_counts_only_for_the_renewals_that_waited_for_it() {
    let verdicts = Verdicts::default();
    let share = || verdicts.share(1, crate::route::Route::default().rights());
    let earlier = share();
    assert!(earlier.allows(async { Ok(true) }).await.unwrap());
    tokio::time::advance(Duration::from_millis(1)).await;
    assert!(!share().allows(async { Ok(false) }).await.unwrap());
}

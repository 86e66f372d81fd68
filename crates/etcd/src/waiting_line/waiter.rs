//! One call's way through a line, and out of it if its caller is not told that it is first.
//!
//! Several calls can share a lease, and so a key: a retry, or a holder that asks again. They may run
//! on different members, so they agree through the key alone. The call that created it deletes it
//! only if nobody has written it since. Any other call writes it just before it reports success, and
//! deletes it only while it has its [mark](super::marks). A client that [takes it over](super::takeover)
//! writes it too. So a key that a caller relies on is never deleted. If the member fails, the mark lets
//! the others delete the key.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use tidemark_history::{KeyRange, Revision};
use tidemark_kv::Error;
use tidemark_proto::etcdserverpb::request_op::Request;
use tidemark_proto::etcdserverpb::{Compare, LeaseGrantRequest};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};
use tonic::{Code, Status};

use super::marks::mark_of;
use super::{
    Changes, Place, branch, created_at, delete, expired, just_ahead, key_suffix, put, run,
    transaction, written_at,
};
use crate::backend::{Backend, Store};
use crate::budget::Claim;
use crate::front::Front;

/// As in etcd, a caller that brings no lease gets one of this length, which nobody renews.
const DEFAULT_TTL_SECONDS: i64 = 60;
/// The caller hears of a timeout as for any write. The call itself goes on waiting for the outcome.
const JOIN_TIMEOUT: Duration = Duration::from_secs(5);
/// Between attempts while the store has no leader.
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// Joins `line`, or keeps the place that `lease` has there, and returns once it is first. If this
/// future fails or is dropped, the place is given up.
pub async fn acquire<B: Backend>(
    front: Arc<Front<B>>,
    store: Arc<dyn Store>,
    memory: Claim,
    line: KeyRange,
    mut lease: i64,
    value: Bytes,
) -> Result<Place, Status> {
    if lease == 0 {
        let request = LeaseGrantRequest {
            ttl: DEFAULT_TTL_SECONDS,
            id: 0,
        };
        lease = store.lease_grant(request).await?.id;
    }
    let key = Bytes::from([&line.start[..], key_suffix(lease).as_bytes()].concat());
    let waiter = Waiter {
        mark: mark_of(&key),
        key,
        front,
        store,
        line,
        lease,
        value,
    };
    let (tell, told) = oneshot::channel();
    let (acknowledge, acknowledged) = oneshot::channel();
    // A task, because the key must be deleted after the caller has gone.
    tokio::spawn(async move {
        waiter.run(tell, acknowledged).await;
        drop(memory);
    });
    let place = told.await.unwrap_or(Err(Error::Stopped.into()))?;
    _ = acknowledge.send(());
    Ok(place)
}

struct Waiter<B> {
    front: Arc<Front<B>>,
    store: Arc<dyn Store>,
    line: KeyRange,
    key: Bytes,
    mark: Option<Bytes>,
    lease: i64,
    value: Bytes,
}

#[derive(Clone, Copy)]
struct Joined {
    /// The key was in line at this revision, which this member has published.
    revision: Revision,
    is_creator: bool,
}

/// A write that goes on when the wait for it is given up.
type Joining<'a> = Shared<BoxFuture<'a, Result<Joined, Status>>>;

impl<B: Backend> Waiter<B> {
    async fn run(
        &self,
        mut tell: oneshot::Sender<Result<Place, Status>>,
        acknowledged: oneshot::Receiver<()>,
    ) {
        let delay = self.store.delay_stop();
        let mut joining = None;
        let outcome = tokio::select! {
            biased;
            () = tell.closed() => Err(Status::cancelled("tidemark: the caller stopped waiting")),
            () = delay.stopping.cancelled() => Err(Error::Stopped.into()),
            outcome = self.get_to_the_front(&mut joining) => outcome,
        };
        _ = tell.send(outcome);
        if acknowledged.await.is_err()
            && let Some(joining) = joining
            && let Ok(joined) = joining.await
        {
            let shutdown = &self.front.shutdown;
            shutdown.run_until_cancelled(self.leave(joined)).await;
        }
    }

    async fn get_to_the_front<'a>(
        &'a self,
        latest: &mut Option<Joining<'a>>,
    ) -> Result<Place, Status> {
        loop {
            let was_in_line = latest.is_some();
            let joining = latest.insert(self.join().boxed().shared()).clone();
            let joined = timeout(JOIN_TIMEOUT, joining).await;
            let joined = match joined.or(Err(Error::Timeout))? {
                Err(status) if was_in_line && Error::LeaseNotFound.is(&status) => Err(expired()),
                joined => joined,
            }?;
            match self.wait_until_first(joined).await {
                Some(created) if self.claim(joined, created).await? => {
                    return Ok(Place {
                        key: self.key.clone(),
                        lease: self.lease,
                        created,
                    });
                }
                // A client has deleted the key.
                None if joined.is_creator && self.is_marked() => return Err(expired()),
                // The call that created the key may have given up, or this one was taken for gone.
                _ => {}
            }
        }
    }

    async fn join(&self) -> Result<Joined, Status> {
        let is_absent = created_at(self.key.clone(), Revision(0));
        let marking = self.mark.clone().map(|mark| {
            let line_is_empty = Compare {
                range_end: self.line.end.clone().unwrap_or_default(),
                ..created_at(self.line.start.clone(), Revision(0))
            };
            let put = put(mark, self.key.clone(), self.lease);
            Request::RequestTxn(branch([line_is_empty], self.unmarking(), [put]))
        });
        let request = transaction([is_absent], [self.writing()].into_iter().chain(marking))?;
        let outcome = self.store.patient_txn(request).await?;
        let (history, revision) = (self.front.backend.history(), outcome.revision);
        history.wait_until(|view| view.revision() >= revision).await;
        Ok(Joined {
            revision,
            is_creator: outcome.succeeded,
        })
    }

    /// Returns the revision that created the key, or `None` if it has been deleted.
    async fn wait_until_first(&self, joined: Joined) -> Option<Revision> {
        let front = &*self.front;
        // Whether a barrier has passed since this member last saw a key ahead.
        let mut is_proven = false;
        loop {
            let view = front.view();
            let created = view.head.get(&self.key)?.create_revision;
            if created > joined.revision {
                return None;
            }
            let Some(ahead) = just_ahead(&view, &self.line, created).await else {
                if is_proven {
                    return Some(created);
                }
                drop(view);
                // A member that lags could find a key first although its lease has ended since.
                is_proven = front.backend.barrier().await.is_ok();
                if !is_proven {
                    sleep(RETRY_PAUSE).await;
                }
                continue;
            };
            is_proven = false;
            let mut of_ahead = Changes::after(front, &view, KeyRange::key(&ahead.key));
            let mut of_own = Changes::after(front, &view, KeyRange::key(&self.key));
            drop((view, ahead));
            tokio::select! {
                biased;
                _ = of_ahead.next() => {}
                _ = of_own.next() => {}
            }
        }
    }

    fn writing(&self) -> Request {
        put(self.key.clone(), self.value.clone(), self.lease)
    }

    fn unmarking(&self) -> Option<Request> {
        self.mark.clone().map(delete)
    }

    fn is_marked(&self) -> bool {
        let view = self.front.view();
        (self.mark.as_ref()).is_some_and(|mark| view.head.get(mark).is_some())
    }

    /// Keeps the key's creator and the other members from deleting it. Returns false if the key is
    /// gone already.
    async fn claim(&self, joined: Joined, created: Revision) -> Result<bool, Status> {
        if joined.is_creator && !self.is_marked() {
            // Key and mark are evicted together, so the key must be looked at second.
            let view = self.front.view();
            return Ok((view.head.get(&self.key)).is_some_and(|it| it.create_revision == created));
        }
        loop {
            let is_there = created_at(self.key.clone(), created);
            let writing = (!joined.is_creator).then(|| self.writing());
            let operations = writing.into_iter().chain(self.unmarking());
            match run(&*self.store, [is_there], operations).await {
                // Had the write taken effect, a failure here would leave a key that nobody deletes.
                Err(status) if status.code() == Code::Unavailable => sleep(RETRY_PAUSE).await,
                outcome => return Ok(outcome?.succeeded),
            }
        }
    }

    /// Deletes the key unless a caller may rely on it, however long the store has no leader.
    async fn leave(&self, joined: Joined) {
        while let Some(conditions) = self.conditions_to_leave(joined) {
            let operations = [delete(self.key.clone())]
                .into_iter()
                .chain(self.unmarking());
            let outcome = run(&*self.store, conditions, operations).await;
            if outcome.is_ok_and(|outcome| outcome.succeeded) {
                return;
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// `None` if the key is gone, or has to stay.
    fn conditions_to_leave(&self, joined: Joined) -> Option<Vec<Compare>> {
        let view = self.front.view();
        let own = view.head.get(&self.key)?;
        if own.mod_revision > joined.revision {
            return None;
        }
        let mut conditions = vec![written_at(self.key.clone(), own.mod_revision)];
        if !joined.is_creator {
            let mark = self.mark.clone()?;
            if view.head.get(&mark)?.mod_revision != own.mod_revision {
                return None;
            }
            conditions.push(written_at(mark, own.mod_revision));
        }
        Some(conditions)
    }
}

//! One call's way through a line, and out of it if its caller is not told that it is first.
//!
//! Several calls can share a lease, and so a key: a retry, or a holder that asks again. They may run
//! on different servers, so they agree through the key alone. The call that created it deletes it
//! only if nobody has written it since. Any other call has it written before it reports success, and
//! deletes it only while it has its [mark](super::marks) and is not first. A client that
//! [takes it over](super::takeover) writes it too. A caller at etcd itself does not, so in front of
//! etcd no call deletes a key that is first. So a holder's key is never deleted.
//!
//! A call that finds its key gone joins again only if no other call on its lease can have been granted
//! meanwhile. Otherwise its caller may have called again and unlocked, with the cancellation still on
//! its way.

use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture, Shared};
use tidemark_history::{KeyRange, Revision};
use tidemark_kv::Error;
use tidemark_net::{Permit, was_not_taken};
use tidemark_proto::etcdserverpb::compare::CompareResult;
use tidemark_proto::etcdserverpb::request_op::Request;
use tidemark_proto::etcdserverpb::{Compare, LeaseGrantRequest, TxnRequest};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};
use tonic::Status;

use super::line_store::{Keys, LineStore, Position, Revisions};
use super::marks::mark_of;
use super::{
    Place, branch, created_at, delete, expired, key_suffix, may_have_been_committed, put,
    transaction, written_at,
};

/// As in etcd, a caller that brings no lease gets one of this length, which nobody renews.
const DEFAULT_TTL_SECONDS: i64 = 60;
/// Between attempts while the store has no leader.
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// A server that is stopping ends with its last call, so an interrupted call first has so long to
/// give up its place.
const TIME_TO_LEAVE: Duration = Duration::from_secs(2);

/// What a Lock or Campaign asks for.
pub struct Candidate {
    pub line: KeyRange,
    /// Zero asks for a new one.
    pub lease: i64,
    /// A Lock has none.
    pub value: Option<Bytes>,
    /// Held until the call has left the line.
    pub memory: Permit,
}

/// Joins the line, or keeps the place that the lease has there, and returns once it is first. If this
/// future fails or is dropped, the place is given up.
pub async fn acquire(store: impl LineStore, candidate: Candidate) -> Result<Place, Status> {
    let Candidate {
        line,
        mut lease,
        value,
        memory,
    } = candidate;
    if lease == 0 {
        let request = LeaseGrantRequest {
            ttl: DEFAULT_TTL_SECONDS,
            id: 0,
        };
        lease = store.grant(request).await?;
    }
    let own = Bytes::from([&line.start[..], key_suffix(lease).as_bytes()].concat());
    let mark = mark_of(&own);
    let waiter = Waiter {
        store,
        keys: Keys { line, own, mark },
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

struct Waiter<S> {
    store: S,
    keys: Keys,
    lease: i64,
    value: Option<Bytes>,
}

#[derive(Clone, Copy)]
struct Joined {
    /// The key was in line at this revision.
    revision: Revision,
    is_creator: bool,
}

/// What to assume of a write whose outcome is unknown.
const PERHAPS_JOINED: Joined = Joined {
    revision: Revision(i64::MAX),
    is_creator: false,
};

/// A write that goes on when the wait for it is given up.
type Joining<'a> = Shared<BoxFuture<'a, Result<Option<Joined>, Status>>>;

impl<S: LineStore> Waiter<S> {
    async fn run(
        &self,
        mut tell: oneshot::Sender<Result<Place, Status>>,
        acknowledged: oneshot::Receiver<()>,
    ) {
        let mut joining = None;
        let (outcome, is_interrupted) = tokio::select! {
            biased;
            () = tell.closed() => (Err(Status::cancelled("tidemark: the caller stopped waiting")), false),
            status = self.store.interruption() => (Err(status), true),
            outcome = self.get_to_the_front(&mut joining) => (outcome, false),
        };
        let mut leaving = pin!(self.leave_after(joining));
        let has_left = is_interrupted && timeout(TIME_TO_LEAVE, &mut leaving).await.is_ok();
        _ = tell.send(outcome);
        if !has_left && acknowledged.await.is_err() {
            leaving.await;
        }
    }

    async fn get_to_the_front<'a>(
        &'a self,
        latest: &mut Option<Joining<'a>>,
    ) -> Result<Place, Status> {
        let mut last_join = None;
        loop {
            let joined = match self.try_joining(last_join, latest).await {
                Err(status) if last_join.is_some() && Error::LeaseNotFound.is(&status) => {
                    Err(expired())
                }
                joined => joined,
            }?;
            let Some(joined) = joined else {
                continue;
            };
            last_join = Some(joined.revision);
            if let Some(place) = self.wait_for_turn(joined).await? {
                return Ok(place);
            }
        }
    }

    async fn try_joining<'a>(
        &'a self,
        last_join: Option<Revision>,
        latest: &mut Option<Joining<'a>>,
    ) -> Result<Option<Joined>, Status> {
        // This ends with the caller's interest, so that no join is sent for a call that was given up. It comes
        // before the check, so that a grant after the check voids the join.
        let preparing = self.store.prepare_join(&self.keys, self.lease);
        (timeout(S::JOIN_TIMEOUT, preparing).await).or(Err(Error::Timeout))??;
        if let Some(revision) = last_join
            && (self.store.may_have_been_granted(&self.keys, revision)).await?
        {
            return Err(expired());
        }
        let joining = latest.insert(self.join().boxed().shared()).clone();
        let joined = timeout(S::JOIN_TIMEOUT, joining).await;
        let joined = joined.unwrap_or(Err(Error::Timeout.into()));
        if joined.as_ref().is_err_and(may_have_been_committed) {
            self.void_join().await;
        }
        joined
    }

    /// Keeps the latest join from taking effect after the caller has taken and released the lock in another way.
    async fn void_join(&self) {
        if let Some(request) = self.store.voiding(&self.keys, self.lease)
            && let Err(status) = self.insist_on(request).await
        {
            tracing::warn!(%status, "a call could not withdraw its request to join the line for a lock");
        }
    }

    /// `None` if the key is gone. The call that created it may have given up, or this one was taken for gone.
    async fn wait_for_turn(&self, mut joined: Joined) -> Result<Option<Place>, Status> {
        loop {
            let position = self.wait_until_first_or_deleted(joined).await;
            let is_marked = position.mark.is_some();
            match position.own {
                // A client has deleted the key.
                None if joined.is_creator && is_marked => return Err(expired()),
                None => return Ok(None),
                // Another call on the lease has created it again.
                Some(own) if own.created > joined.revision => {
                    joined = Joined {
                        revision: own.created,
                        is_creator: false,
                    }
                }
                Some(own) if self.claim(joined, own, is_marked).await? => {
                    return Ok(Some(Place {
                        key: self.keys.own.clone(),
                        lease: self.lease,
                        created: own.created,
                        header: position.header,
                    }));
                }
                Some(_) => {}
            }
        }
    }

    async fn join(&self) -> Result<Option<Joined>, Status> {
        let Keys { line, own, mark } = &self.keys;
        let is_absent = created_at(own.clone(), Revision(0));
        let marking = mark.clone().map(|mark| {
            let line_is_empty = Compare {
                range_end: line.end.clone().unwrap_or_default(),
                ..created_at(line.start.clone(), Revision(0))
            };
            // Only a mark that names its key is ever swept, wherever the data is moved.
            let value = S::SEES_EVERY_TAKEOVER.then(|| own.clone());
            let put = put(mark, value.unwrap_or_default(), self.lease);
            Request::RequestTxn(branch([line_is_empty], self.unmarking(), [put]))
        });
        let request = transaction([is_absent], [self.writing()].into_iter().chain(marking))?;
        let outcome = self.store.join(&self.keys, self.lease, request).await?;
        Ok(outcome.map(|it| Joined {
            revision: it.revision,
            is_creator: it.succeeded,
        }))
    }

    async fn wait_until_first_or_deleted(&self, joined: Joined) -> Position {
        let mut seems_first = false;
        loop {
            let position = self.position(joined, seems_first).await;
            let is_deleted = position.own.is_none_or(|it| it.created > joined.revision);
            seems_first = position.ahead.is_none();
            // A member that lags could find a key first although its lease has ended since.
            if is_deleted || seems_first && position.is_current {
                return position;
            }
            if !seems_first {
                self.store.changed(&self.keys, &position).await;
            }
        }
    }

    /// Asks until the store answers, so that a call keeps its place through an outage.
    async fn position(&self, joined: Joined, must_be_current: bool) -> Position {
        loop {
            let reading = (self.store).position(&self.keys, joined.revision, must_be_current);
            match reading.await {
                Ok(position) => return position,
                Err(_) => sleep(RETRY_PAUSE).await,
            }
        }
    }

    fn writing(&self) -> Request {
        let value = self.value.clone().unwrap_or_default();
        put(self.keys.own.clone(), value, self.lease)
    }

    fn unmarking(&self) -> Option<Request> {
        self.keys.mark.clone().map(delete)
    }

    /// Keeps the key's creator and the members from deleting it. Returns false if the key has changed meanwhile.
    async fn claim(&self, joined: Joined, own: Revisions, is_marked: bool) -> Result<bool, Status> {
        // For a Lock any write does that, so calls that share a key need not void each other's claims.
        let is_claimed = self.value.is_none() && own.written > joined.revision;
        if (joined.is_creator || is_claimed) && !is_marked {
            return Ok(true);
        }
        // An attempt that is applied late must not write over what the holder has proclaimed since.
        let is_there = match joined.is_creator {
            true => created_at(self.keys.own.clone(), own.created),
            false => written_at(self.keys.own.clone(), own.written),
        };
        let writing = (!joined.is_creator).then(|| self.writing());
        let operations = writing.into_iter().chain(self.unmarking());
        self.insist_on(transaction([is_there], operations)?).await
    }

    /// Repeats `request` until it is committed or refused for good, and returns whether its conditions
    /// held. To give up sooner could leave a key that nobody deletes.
    async fn insist_on(&self, request: TxnRequest) -> Result<bool, Status> {
        loop {
            match self.store.txn(request.clone()).await {
                Err(status)
                    if may_have_been_committed(&status)
                        || was_not_taken(&status)
                        || Error::NoLeader.is(&status)
                        || Error::TooManyRequests.is(&status) =>
                {
                    sleep(RETRY_PAUSE).await
                }
                outcome => return Ok(outcome?.succeeded),
            }
        }
    }

    /// Waits for the outcome of the last write that joined the line, and undoes it.
    async fn leave_after(&self, joining: Option<Joining<'_>>) {
        let Some(joining) = joining else {
            return;
        };
        // A caller that has stopped waiting may try again at any moment.
        let is_settled = matches!(joining.peek(), Some(Ok(_)));
        let voiding = OptionFuture::from((!is_settled).then(|| self.void_join()));
        let joined = match tokio::join!(joining, voiding).0 {
            // An attempt before the one that was fenced off may have taken effect.
            Ok(joined) => joined.unwrap_or(PERHAPS_JOINED),
            Err(status) if may_have_been_committed(&status) => PERHAPS_JOINED,
            Err(_) => return,
        };
        let leaving = async {
            if let Some(request) = self.leaving(joined).await
                && let Err(status) = self.insist_on(request).await
            {
                tracing::warn!(%status, "a call could not give up its place in the line for a lock");
            }
        };
        tokio::select! {
            biased;
            () = self.store.stopped() => {}
            () = leaving => {}
        }
    }

    /// The transaction that deletes the key unless a caller may rely on it. `None` if it is sure to stay.
    async fn leaving(&self, joined: Joined) -> Option<TxnRequest> {
        let Keys { own, mark, .. } = &self.keys;
        // The repeat keeps the place. If none comes, the mark has the key evicted.
        if self.store.will_be_repeated() && self.position(joined, false).await.mark.is_some() {
            return None;
        }
        if joined.is_creator {
            let own_mark = mark.clone().map(|mark| written_at(mark, joined.revision));
            let tidying =
                own_mark.map(|it| Request::RequestTxn(branch([it], self.unmarking(), [])));
            return Some(branch(
                [written_at(own.clone(), joined.revision)],
                self.deleting(joined.revision),
                tidying,
            ));
        }
        let position = self.position(joined, false).await;
        let Revisions { created, written } = position.own?;
        let is_unused = position.mark?.written == written && position.ahead.is_some();
        let unchanged = [own.clone(), mark.clone()?].map(|key| written_at(key, written));
        (is_unused && written <= joined.revision)
            .then(|| branch(unchanged, self.deleting(created), []))
    }

    /// Deletes the mark, and the key that was `created` then, unless a caller at etcd may hold the lock by it.
    fn deleting(&self, created: Revision) -> impl Iterator<Item = Request> {
        let Keys { line, own, .. } = &self.keys;
        let mut deletion = delete(own.clone());
        if !S::SEES_EVERY_TAKEOVER {
            let is_first = Compare {
                range_end: line.end.clone().unwrap_or_default(),
                result: CompareResult::Greater.into(),
                ..created_at(line.start.clone(), created - 1)
            };
            deletion = Request::RequestTxn(branch([is_first], [], [deletion]));
        }
        [deletion].into_iter().chain(self.unmarking())
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;
    use std::sync::Arc;
    use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

    use parking_lot::Mutex;
    use tidemark_net::{FlowId, referral};

    use super::super::line_store::Committed;
    use super::*;

    /// Refuses each write once, and never gets to say where a call stands.
    #[derive(Default)]
    struct SickMember {
        refused: Mutex<Vec<TxnRequest>>,
        committed: Mutex<Vec<TxnRequest>>,
    }

    #[async_trait::async_trait]
    impl LineStore for Arc<SickMember> {
        const JOIN_TIMEOUT: Duration = Duration::from_secs(5);
        const SEES_EVERY_TAKEOVER: bool = true;

        async fn grant(&self, _: LeaseGrantRequest) -> Result<i64, Status> {
            unreachable!("the caller has a lease")
        }

        async fn txn(&self, request: TxnRequest) -> Result<Committed, Status> {
            if !self.refused.lock().contains(&request) {
                self.refused.lock().push(request);
                return Err(referral());
            }
            self.committed.lock().push(request);
            Ok(Committed {
                succeeded: true,
                revision: Revision(2),
            })
        }

        async fn join(
            &self,
            _: &Keys,
            _: i64,
            request: TxnRequest,
        ) -> Result<Option<Committed>, Status> {
            self.txn(request).await.map(Some)
        }

        async fn may_have_been_granted(&self, _: &Keys, _: Revision) -> Result<bool, Status> {
            unreachable!("the call never finds its key gone")
        }

        async fn position(&self, _: &Keys, _: Revision, _: bool) -> Result<Position, Status> {
            pending().await
        }

        async fn changed(&self, _: &Keys, _: &Position) {}

        async fn interruption(&self) -> Status {
            pending().await
        }

        async fn stopped(&self) {
            pending().await
        }
    }

    /// The call's turn has come, but its claim arrives after a retry has taken the lock and released it.
    #[derive(Default)]
    struct CutOffMember {
        joins: AtomicUsize,
        has_caught_up: AtomicBool,
    }

    #[async_trait::async_trait]
    impl LineStore for Arc<CutOffMember> {
        const JOIN_TIMEOUT: Duration = Duration::from_secs(5);
        const SEES_EVERY_TAKEOVER: bool = true;

        async fn grant(&self, _: LeaseGrantRequest) -> Result<i64, Status> {
            unreachable!("the caller has a lease")
        }

        async fn txn(&self, _: TxnRequest) -> Result<Committed, Status> {
            self.has_caught_up.store(true, SeqCst);
            Ok(Committed {
                succeeded: false,
                revision: Revision(5),
            })
        }

        async fn join(&self, _: &Keys, _: i64, _: TxnRequest) -> Result<Option<Committed>, Status> {
            match self.joins.fetch_add(1, SeqCst) {
                0 => Ok(Some(Committed {
                    succeeded: true,
                    revision: Revision(2),
                })),
                _ => Err(Status::already_exists("the key is back")),
            }
        }

        async fn may_have_been_granted(&self, _: &Keys, _: Revision) -> Result<bool, Status> {
            Ok(true)
        }

        async fn position(&self, _: &Keys, _: Revision, _: bool) -> Result<Position, Status> {
            let (created, written) = (Revision(2), Revision(2));
            let own = (!self.has_caught_up.load(SeqCst)).then_some(Revisions { created, written });
            Ok(Position {
                header: Default::default(),
                is_current: true,
                own,
                mark: own,
                ahead: None,
            })
        }

        async fn changed(&self, _: &Keys, _: &Position) {}

        async fn interruption(&self) -> Status {
            pending().await
        }

        async fn stopped(&self) {}
    }

    fn candidate() -> Candidate {
        let memory = crate::front::budget(8).try_admit(FlowId::SERVER, 1);
        Candidate {
            line: KeyRange::prefix(b"lock/"),
            lease: 7,
            value: None,
            memory: memory.unwrap(),
        }
    }

    #[tokio::test]
    async fn a_call_whose_claim_comes_after_its_retry_and_the_unlock_does_not_join_again() {
        let member = Arc::<CutOffMember>::default();
        assert!(acquire(member.clone(), candidate()).await.is_err());
        assert_eq!(member.joins.load(SeqCst), 1);
    }

    #[tokio::test(start_paused = true)]
    async fn a_call_that_is_cancelled_at_a_sick_member_deletes_its_key() {
        let (member, second) = (Arc::<SickMember>::default(), Duration::from_secs(1));
        let lock = || timeout(second, acquire(member.clone(), candidate()));
        assert!(matches!(lock().await, Ok(Err(_))), "it is referred");
        assert!(lock().await.is_err(), "its caller gives up");
        sleep(second).await;
        let last = member.committed.lock().pop().unwrap();
        assert_eq!(last.success[0].request, Some(delete("lock/7".into())));
    }
}

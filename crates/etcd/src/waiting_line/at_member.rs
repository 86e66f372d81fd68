//! A line as a member sees it, in its own history.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tidemark_history::{HistoryId, KeyRange, Record, Revision};
use tidemark_kv::{Error, TxnOutcome};
use tidemark_net::{Connection, FlowId, State};
use tidemark_proto::etcdserverpb::{LeaseGrantRequest, TxnRequest};
use tonic::Status;

use super::line_store::{Committed, Keys, LineStore, Position, Revisions};
use super::{Changes, just_ahead, puts_key};
use crate::access::Footprint;
use crate::backend::{Backend, StopDelay, Store};
use crate::front::Front;
use crate::rights::Rights;

pub struct AtMember<B> {
    front: Arc<Front<B>>,
    store: Arc<dyn Store>,
    delay: StopDelay,
    flow: FlowId,
    rights: Rights,
    /// That of the whole line.
    footprint: Footprint,
    /// The connection of the cache that has passed the call on, if a repeat would have the same key.
    cache: Option<Connection>,
}

impl<B> AtMember<B> {
    pub fn new(
        front: Arc<Front<B>>,
        store: Arc<dyn Store>,
        (flow, rights): (FlowId, Rights),
        footprint: Footprint,
        cache: Option<Connection>,
    ) -> Self {
        Self {
            delay: store.delay_stop(),
            flow,
            rights,
            footprint,
            cache,
            front,
            store,
        }
    }
}

#[async_trait]
impl<B: Backend> LineStore for AtMember<B> {
    /// As for any write.
    const JOIN_TIMEOUT: Duration = Duration::from_secs(5);
    const SEES_EVERY_TAKEOVER: bool = true;

    async fn grant(&self, request: LeaseGrantRequest) -> Result<i64, Status> {
        Ok(self.store.lease_grant(self.flow, request).await?.id)
    }

    async fn txn(&self, request: TxnRequest) -> Result<Committed, Status> {
        let run = |request| self.store.txn(self.flow, request);
        let outcome = match puts_key(&request) {
            true => {
                self.front
                    .judged_txn(self.rights, request, &self.footprint, run)
                    .await
            }
            false => run(request).await,
        };
        outcome.map(committed)
    }

    async fn join(
        &self,
        _: &Keys,
        _: i64,
        request: TxnRequest,
    ) -> Result<Option<Committed>, Status> {
        let run = |request| self.store.patient_txn(self.flow, request);
        let joining = self
            .front
            .judged_txn(self.rights, request, &self.footprint, run);
        let outcome = committed(joining.await?);
        let (history, revision) = (self.front.backend.history(), outcome.revision);
        history.wait_until(|view| view.revision() >= revision).await;
        Ok(Some(outcome))
    }

    async fn position(
        &self,
        keys: &Keys,
        _joined: Revision,
        must_be_current: bool,
    ) -> Result<Position, Status> {
        if must_be_current {
            self.front.backend.barrier().await?;
        }
        let view = self.front.view();
        let find = |key: &Bytes| view.head.get(key).map(|record| revisions_of(record));
        let own = find(&keys.own);
        let ahead = match own {
            Some(own) => just_ahead(&view, &keys.line, own.created).await,
            None => None,
        };
        let header = self.front.header(view.identity, view.revision());
        Ok(Position {
            header: header.unwrap_or_default(),
            is_current: must_be_current,
            own,
            mark: keys.mark.as_ref().and_then(find),
            ahead: ahead.map(|record| (Bytes::copy_from_slice(&record.key), revisions_of(&record))),
        })
    }

    async fn changed(&self, keys: &Keys, seen: &Position) {
        let (identity, revision) = (HistoryId(seen.header.cluster_id), seen.header.revision);
        let of = |key| {
            Changes::after(
                &self.front,
                identity,
                Revision(revision),
                KeyRange::key(key),
            )
        };
        let mut of_own = of(&keys.own);
        let mut of_ahead = of(seen.ahead.as_ref().map_or(&keys.own, |(key, _)| key));
        tokio::select! {
            biased;
            _ = of_ahead.next() => {}
            _ = of_own.next() => {}
        }
    }

    /// Such a call has written the key.
    async fn may_have_been_granted(&self, keys: &Keys, joined: Revision) -> Result<bool, Status> {
        self.front.backend.barrier().await?;
        let (keys, after) = (
            KeyRange::key(&keys.own),
            joined.max(self.front.view().floor),
        );
        let mut events = self
            .front
            .backend
            .history()
            .watch_keys(&keys, after, |_| true);
        let mut was_written = false;
        let reading = events.read(|event| {
            was_written |= keys.contains(&event.record.key) && !event.record.is_tombstone();
            tidemark_history::Flow::More
        });
        Ok(was_written || reading.is_err())
    }

    async fn interruption(&self) -> Status {
        self.delay.stopping.cancelled().await;
        Error::Stopped.into()
    }

    fn will_be_repeated(&self) -> bool {
        (self.cache.as_ref()).is_some_and(|it| it.state() == State::Closing)
    }

    async fn stopped(&self) {
        self.front.shutdown.cancelled().await;
    }
}

fn committed(outcome: TxnOutcome) -> Committed {
    Committed {
        succeeded: outcome.succeeded,
        revision: outcome.revision,
    }
}

fn revisions_of<N>(record: &Record<N>) -> Revisions {
    Revisions {
        created: record.create_revision,
        written: record.mod_revision,
    }
}

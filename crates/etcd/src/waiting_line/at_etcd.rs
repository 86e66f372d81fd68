//! A line as a cache in front of etcd sees it. Its keys may lie outside the cache's prefix.
//!
//! Only linearizable transactions decide anything. A watch merely says when to look again, so one
//! that breaks or falls silent costs time and nothing else.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_history::Revision;
use tidemark_kv::Error;
use tidemark_net::held_open;
use tidemark_proto::etcdserverpb::range_request::{SortOrder, SortTarget};
use tidemark_proto::etcdserverpb::request_op::Request;
use tidemark_proto::etcdserverpb::response_op::Response;
use tidemark_proto::etcdserverpb::watch_client::WatchClient;
use tidemark_proto::etcdserverpb::watch_request::RequestUnion;
use tidemark_proto::etcdserverpb::{
    LeaseGrantRequest, RangeRequest, ResponseOp, TxnRequest, TxnResponse, WatchCreateRequest,
    WatchRequest,
};
use tokio::time::sleep;
use tonic::Status;
use tonic::transport::Channel;

use super::fence::{fence_of, fenced, voiding};
use super::line_store::{Committed, Keys, LineStore, Position, Revisions};
use super::{branch, put, puts_key, written_at};
use crate::access::Footprint;
use crate::backend::Backend;
use crate::call::Call;
use crate::delivery::was_answered;
use crate::renewals::grant_upstream;
use crate::route::Route;
use crate::upstream::{Lane, TXN_PATH, Upstream};
use crate::write_error::unreachable;

/// A watch that has failed may fail again at once. The call then looks at its line this often.
const PAUSE_AFTER_WATCH: Duration = Duration::from_millis(500);
/// A watch stays silent if a proxy has led it to a frozen member. The 4,096 calls that a cache admits
/// make 820 reads of two keys a second.
const CHECK_INTERVAL: Duration = Duration::from_secs(5);

pub struct AtEtcd<B> {
    call: Arc<Call<B>>,
    upstream: Arc<dyn Upstream>,
    /// That of the whole line.
    footprint: Footprint,
    /// When the fence of the next join was created.
    fence_created: Mutex<Revision>,
    /// When the key was created that the last join made or found.
    created: Mutex<Option<Revision>>,
}

impl<B: Backend> AtEtcd<B> {
    pub fn new(call: Arc<Call<B>>, upstream: Arc<dyn Upstream>, footprint: Footprint) -> Self {
        Self {
            fence_created: Mutex::default(),
            created: Mutex::default(),
            call,
            upstream,
            footprint,
        }
    }

    async fn ask_if_allowed(&self, request: &TxnRequest) -> Result<TxnResponse, Status> {
        (self
            .call
            .judged_txn_at_etcd(&*self.upstream, request, &self.footprint))
        .await
    }

    /// The same, and once more if etcd's answer came and was withheld.
    async fn write(&self, request: &TxnRequest) -> Result<TxnResponse, Status> {
        let answer = self.ask_if_allowed(request).await;
        if !answer.as_ref().is_err_and(was_answered) {
            return answer;
        }
        self.upstream.find_another().await;
        // A refusal says nothing about the attempt before it.
        self.ask_if_allowed(request).await.or(answer)
    }

    async fn ask(&self, request: TxnRequest) -> Result<TxnResponse, Status> {
        self.call
            .ask_upstream(&*self.upstream, TXN_PATH, request)
            .await
    }

    /// The position, provided that the call's own key was created at `created`.
    async fn read(&self, keys: &Keys, created: Revision) -> Result<Position, Status> {
        let ahead = RangeRequest {
            range_end: keys.line.end.clone().unwrap_or_default(),
            // No key is created at revision 1, so this is never the 0 that means no limit.
            max_create_revision: created.0 - 1,
            sort_target: SortTarget::Create.into(),
            sort_order: SortOrder::Descend.into(),
            limit: 1,
            ..revisions_of(&keys.line.start)
        };
        let reads = [
            Some(revisions_of(&keys.own)),
            keys.mark.as_ref().map(revisions_of),
            Some(ahead),
        ];
        let operations = reads.iter().flatten().cloned().map(Request::RequestRange);
        let answer = self.ask(branch([], operations, [])).await?;
        let mut responses = answer.responses.into_iter();
        let [own, mark, ahead] = reads.map(|read| {
            let Some(Response::ResponseRange(found)) =
                read.and_then(|_| responses.next())?.response
            else {
                return None;
            };
            let record = found.kvs.into_iter().next()?;
            let revisions = Revisions {
                created: Revision(record.create_revision),
                written: Revision(record.mod_revision),
            };
            Some((record.key, revisions))
        });
        Ok(Position {
            header: answer.header.unwrap_or_default(),
            is_current: true,
            own: own.map(|(_, revisions)| revisions),
            mark: mark.map(|(_, revisions)| revisions),
            ahead,
        })
    }

    /// Completes at the first event of `keys` after `revision`, or a while after the watch has failed.
    async fn watch(&self, keys: Vec<Bytes>, revision: i64) {
        let Some(target) = self.upstream.target(Lane::Waiting(&self.call.peer.caller)) else {
            return sleep(PAUSE_AFTER_WATCH).await;
        };
        if first_event(target.channel, keys, revision).await.is_err() {
            target.waiting.inspect(|connection| connection.retire());
            sleep(PAUSE_AFTER_WATCH).await;
        }
    }
}

fn revisions_of(key: &Bytes) -> RangeRequest {
    RangeRequest {
        key: key.clone(),
        keys_only: true,
        ..RangeRequest::default()
    }
}

/// When the key was created that a read has found.
fn creation_in(read: &ResponseOp) -> Option<Revision> {
    let Some(Response::ResponseRange(found)) = &read.response else {
        return None;
    };
    Some(Revision(found.kvs.first()?.create_revision))
}

fn incomplete() -> Status {
    unreachable("its answer is incomplete")
}

async fn first_event(channel: Channel, keys: Vec<Bytes>, after: i64) -> Result<(), Status> {
    let create = move |key| WatchRequest {
        request_union: Some(RequestUnion::CreateRequest(WatchCreateRequest {
            key,
            start_revision: after + 1,
            ..WatchCreateRequest::default()
        })),
    };
    let (requests, _open) = held_open(Vec::from_iter(keys.into_iter().map(create)));
    let mut request = tonic::Request::new(requests);
    // A member that is cut off from the others would only stay silent.
    let route = Route {
        needs_leader: true,
        ..Route::default()
    };
    route.write_to(request.metadata_mut().as_mut());
    let mut client = WatchClient::new(channel).max_decoding_message_size(usize::MAX);
    let mut responses = client.watch(request).await?.into_inner();
    loop {
        match responses.message().await? {
            Some(response) if !response.events.is_empty() => return Ok(()),
            Some(response) if !response.canceled => {}
            _ => return Err(Error::Compacted.into()),
        }
    }
}

#[async_trait]
impl<B: Backend> LineStore for AtEtcd<B> {
    /// The attempt ends by itself, so this is only a last resort.
    const JOIN_TIMEOUT: Duration = Duration::from_secs(30);
    const SEES_EVERY_TAKEOVER: bool = false;

    async fn grant(&self, request: LeaseGrantRequest) -> Result<i64, Status> {
        Ok(grant_upstream(&self.call, &*self.upstream, request)
            .await?
            .id)
    }

    async fn txn(&self, request: TxnRequest) -> Result<Committed, Status> {
        let answer = match puts_key(&request) {
            true => self.ask_if_allowed(&request).await?,
            false => self.ask(request).await?,
        };
        Ok(Committed {
            succeeded: answer.succeeded,
            revision: Revision(answer.header.unwrap_or_default().revision),
        })
    }

    async fn prepare_join(&self, keys: &Keys, lease: i64) -> Result<(), Status> {
        let fence = fence_of(&keys.own, lease);
        let reading = Request::RequestRange(revisions_of(&fence));
        let request = branch([], [put(fence, Bytes::new(), lease), reading], []);
        let answer = self.write(&request).await?;
        let created = answer.responses.last().and_then(creation_in);
        *self.fence_created.lock() = created.ok_or_else(incomplete)?;
        Ok(())
    }

    async fn join(
        &self,
        keys: &Keys,
        lease: i64,
        request: TxnRequest,
    ) -> Result<Option<Committed>, Status> {
        let join = Request::RequestTxn(request);
        let reading = Request::RequestRange(revisions_of(&keys.own));
        let fence = fence_of(&keys.own, lease);
        let request = fenced(fence, *self.fence_created.lock(), join, reading);
        let answer = self.write(&request).await?;
        let created = answer.responses.last().and_then(creation_in);
        let is_creator = match answer.responses.first().and_then(|it| it.response.as_ref()) {
            Some(Response::ResponseTxn(joined)) => joined.succeeded,
            _ if answer.succeeded => return Err(incomplete()),
            // The join is void, but another would only find this key too, and void further ones.
            _ if created.is_some() => false,
            _ => return Ok(None),
        };
        *self.created.lock() = created;
        Ok(Some(Committed {
            succeeded: is_creator,
            revision: Revision(answer.header.unwrap_or_default().revision),
        }))
    }

    fn voiding(&self, keys: &Keys, lease: i64) -> Option<TxnRequest> {
        let fence = fence_of(&keys.own, lease);
        Some(voiding(fence, *self.fence_created.lock()))
    }

    /// No call on the lease can have been first while an older key is still in line.
    async fn may_have_been_granted(&self, keys: &Keys, _: Revision) -> Result<bool, Status> {
        let Some(created) = *self.created.lock() else {
            return Ok(true);
        };
        Ok(self.read(keys, created).await?.ahead.is_none())
    }

    async fn position(&self, keys: &Keys, joined: Revision, _: bool) -> Result<Position, Status> {
        // That is right unless an earlier call has created the key.
        let mut created = joined;
        loop {
            let position = self.read(keys, created).await?;
            match position.own {
                Some(own) if own.created != created => created = own.created,
                _ => return Ok(position),
            }
        }
    }

    async fn changed(&self, keys: &Keys, seen: &Position) {
        let own = seen.own.map(|own| (keys.own.clone(), own));
        let watched = Vec::from_iter(own.into_iter().chain(seen.ahead.clone()));
        let checking = async {
            let unchanged = (watched.iter()).map(|(key, it)| written_at(key.clone(), it.written));
            // etcd takes a transaction with no operation for a serializable one.
            let read = Request::RequestRange(RangeRequest {
                key: keys.own.clone(),
                count_only: true,
                ..RangeRequest::default()
            });
            let check = branch(unchanged, [read], []);
            loop {
                sleep(CHECK_INTERVAL).await;
                if (self.ask(check.clone()).await).is_ok_and(|answer| !answer.succeeded) {
                    return;
                }
            }
        };
        let keys = Vec::from_iter(watched.iter().map(|(key, _)| key.clone()));
        tokio::select! {
            biased;
            () = self.watch(keys, seen.header.revision) => {}
            () = checking => {}
        }
    }

    async fn interruption(&self) -> Status {
        self.call.interruption().await
    }

    /// A cache that is stopping passes writes on until its process ends.
    async fn stopped(&self) {
        std::future::pending().await
    }
}

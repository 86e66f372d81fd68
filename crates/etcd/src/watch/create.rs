//! Turns a create request into a watch, or into etcd's refusal.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use tidemark_history::{HistoryId, KeyRange, Revision};
use tidemark_kv::Error;
use tidemark_net::Descriptor;
use tidemark_proto::etcdserverpb::watch_create_request::FilterType;
use tidemark_proto::etcdserverpb::{WatchCreateRequest, WatchResponse};
use tidemark_replica::InvalidRevision;
use tokio::time::{Instant, timeout};
use tonic::Status;

use super::relay::{Relay, RelayChannel, RelayConnection};
use super::sharing::Shape;
use super::source::{Local, Source};
use super::stream::{NO_WATCH, Watch, WatchStream};
use crate::backend::{Authority, Backend};
use crate::call::Call;
use crate::delivery::no_server;
use crate::lock_waiters::awaits_holder;
use crate::old_revisions::Origin;
use crate::upstream::{Lane, Upstream};

/// The most watches on one stream. A progress request has to visit them all.
const MAX_WATCHES: usize = 100_000;
/// What a watch is charged beyond its keys.
const WATCH_BYTES: usize = 512;
/// A group keeps its own copy of the keys, so watches with longer ones do not share.
const MAX_SHARED_KEY_BYTES: usize = 256;
/// A relay also holds a stream upstream, and perhaps a connection.
const RELAY_BYTES: usize = 256 << 10;
/// An empty store is at this revision, so no event has it or a lower one.
const FIRST_REVISION: Revision = Revision(1);
/// A watch may wait for a revision this far ahead. Our store counts from the clock's microseconds, so
/// a cluster that was founded a second later is already further on.
const MAX_AHEAD: i64 = 1_000_000;
/// etcd reads all later revisions for a watch from the past, so only a recent start is passed on.
const MAX_RELAYED_BEHIND: i64 = 1000;
/// The stream's other watches wait while the events of one revision are fetched.
const FLOOR_PATIENCE: Duration = Duration::from_secs(3);
/// After so long, a connection that has other watches is taken to have no stream left.
const FULL_CONNECTION_PATIENCE: Duration = Duration::from_secs(2);
/// Longer than a frozen server's connection takes to fail, which ends the stream so that clients resume.
const RELAY_TIMEOUT: Duration = Duration::from_secs(15);
const TOO_MANY: &str = "tidemark: too many watches";
const NOT_CREATED: &str = "tidemark: the upstream server did not create the watch in time";

impl<B: Backend> WatchStream<B> {
    /// Whether this server must catch up with the store before it creates this watch.
    pub(super) fn needs_barrier(&self, request: &WatchCreateRequest) -> bool {
        match request.start_revision {
            ..0 => false,
            // "Now" means the store's now, or a client would be sent changes that were
            // acknowledged to it before it asked.
            0 => true,
            _ if Origin::of(&self.call).needs_barrier(&*self.call.front.backend) => true,
            // A start beyond the head may come from another history, or this server may only be
            // behind. The barrier tells the two apart.
            start => self.seems_replaced(Revision(start - 1), self.call.front.view().revision()),
        }
    }

    fn seems_replaced(&self, after: Revision, head: Revision) -> bool {
        let backend = &self.call.front.backend;
        // Our store starts a new history above the old, unless it is told otherwise. A restored etcd
        // starts below, and nobody knows how far the lost history went.
        after > head + MAX_AHEAD
            || (after > head && backend.has_seen_restore() && backend.store_kind().is_etcd())
    }

    /// It fails if that cannot be told yet. A cache that follows this one has a history of its own to go by.
    async fn may_be_of_replaced(
        call: &Call<B>,
        request: &WatchCreateRequest,
        after: Revision,
        head: Revision,
    ) -> Result<bool, Error> {
        let front = &call.front;
        if request.start_revision == 0 || call.route.from_cache {
            return Ok(false);
        }
        let validity = front.backend.validity();
        // A restarted etcd cannot know that it has never issued the revisions above its own.
        if after > head && validity.doubts.are_any() {
            return Ok(true);
        }
        match validity.check(after) {
            Ok(_) => return Ok(false),
            Err(why) if why.is_temporary() => return Err(Error::Unhealthy),
            Err(InvalidRevision::EarlierHistory) => {}
            Err(_) if Box::pin(awaits_holder(call, request, after)).await? => {}
            Err(_) => return Ok(true),
        }
        // The window refuses this for the keys that it holds.
        let keys = KeyRange::from_etcd(&request.key, &request.range_end);
        Ok(front.upstream_for(&keys).is_some() && after < front.backend.validity().history_since)
    }

    pub(super) async fn create(&mut self, mut request: WatchCreateRequest) -> Result<(), Status> {
        if request.key.is_empty() {
            request.key = vec![0].into();
        }
        let (origin, backend) = (Origin::of(&self.call), &*self.call.front.backend);
        (origin.wait_for_verdict(backend, request.start_revision)).await;
        let keys = KeyRange::from_etcd(&request.key, &request.range_end);
        let (identity, head, compacted) = {
            let view = self.call.front.view();
            (
                view.identity,
                view.revision(),
                self.call.front.compacted(&view),
            )
        };
        let header = self.call.front.header(identity, head);
        let created = WatchResponse {
            header,
            watch_id: NO_WATCH,
            created: true,
            ..WatchResponse::default()
        };
        let objection = self.objection(&request, &keys);
        let mut upstream = self.call.front.upstream_for(&keys);
        if upstream.is_none() && objection.is_none() {
            upstream = upstream_at_floor(&self.call, &keys, Revision(request.start_revision)).await;
        }
        let front = self.call.front.clone();
        let (budget, overhead) = match upstream {
            Some(_) => (&front.relay_budget, RELAY_BYTES),
            None => (&front.watch_budget, WATCH_BYTES),
        };
        let bytes = overhead + request.key.len() + request.range_end.len();
        if let (Some(upstream), None) = (&upstream, &objection) {
            self.choose_relay_channel(&**upstream)?;
        }
        let relay_channel = upstream.as_ref().and(self.relay_channel.as_ref());
        let memory = match objection {
            Some(objection) => Err(objection),
            None if upstream.is_some() && relay_channel.is_none() => Err(TOO_MANY.into()),
            None => budget
                .try_admit(self.call.flow, bytes)
                .ok_or_else(|| TOO_MANY.into()),
        };
        let memory = match memory {
            Ok(memory) => memory,
            Err(reason) => return self.refuse(created, reason).await,
        };
        let after = match request.start_revision {
            0 => head,
            start => FIRST_REVISION.max(Revision(start - 1)),
        };
        let origin = self.call.front.view().origin();
        let (source, created) = match upstream {
            None if self.call.front.backend.sends_elsewhere(after).await => {
                return Err(self.send_elsewhere());
            }
            None => (self.follow(&request, keys, identity, after), created),
            Some(upstream) => {
                if request.start_revision != 0 {
                    self.call.front.backend.ready_to_pass_on_revisions().await?;
                }
                // Upstream's own "now" may lie in the past, if that member lags or is cut off.
                let onward = WatchCreateRequest {
                    start_revision: if request.start_revision == 0 {
                        head.0 + 1
                    } else {
                        request.start_revision
                    },
                    takes_portable_values: false,
                    ..request.clone()
                };
                // A cache further up must not take that for a revision from before a restore of etcd.
                let is_caches_revision = (request.start_revision == 0
                    || self.call.route.from_cache)
                    && self.call.front.backend.store_kind().is_etcd();
                let opening = self.open_relay(&*upstream, onward, is_caches_revision);
                let Some((relay, answer)) = opening.await? else {
                    return self.refuse(created, NOT_CREATED.into()).await;
                };
                if answer.canceled {
                    return self.writer.put(&answer).await;
                }
                // Revisions of two histories must not meet in one progress notification.
                if answer
                    .header
                    .is_none_or(|header| header.cluster_id != identity.0)
                {
                    return Err(Error::Unhealthy.into());
                }
                (Source::Relay(Box::new(relay)), created)
            }
        };
        let id = if request.watch_id == 0 {
            self.automatic_id()
        } else {
            request.watch_id
        };
        let portable_for = (request.takes_portable_values).then_some(request.known_bases.into());
        // Only if the origin is the same before and after is it the one that the cursor follows.
        let group = match &source {
            Source::Local(local)
                if self.call.accepts_zstd
                    && request.key.len() + request.range_end.len() <= MAX_SHARED_KEY_BYTES
                    && origin == self.call.front.view().origin() =>
            {
                let shape = Shape {
                    key: request.key[..].into(),
                    range_end: request.range_end[..].into(),
                    watch_id: id,
                    wants_puts: local.wants_puts,
                    wants_deletes: local.wants_deletes,
                    wants_previous: local.wants_previous,
                    portable_for,
                };
                Some(self.groups.join(shape, origin))
            }
            _ => None,
        };
        let waker = self.ready.waker(id);
        waker.wake_by_ref();
        let (fragment, periodic_progress) = (request.fragment, request.progress_notify);
        self.watches.insert(
            id,
            Watch {
                source,
                identity,
                waker,
                group,
                fragment,
                periodic_progress,
                portable_for,
                quiet: true,
                announced: Revision(0),
                _memory: memory,
            },
        );
        self.call.front.metrics.watches.inc();
        self.writer
            .put(&WatchResponse {
                watch_id: id,
                ..created
            })
            .await?;
        if request.start_revision != 0 && Revision(request.start_revision) < compacted {
            self.cancel_as_too_old(id, compacted).await?;
        } else if self.seems_replaced(after, head)
            || Self::may_be_of_replaced(&self.call, &request, after, head).await?
        {
            self.cancel_as_too_old(id, head + 1).await?;
        }
        Ok(())
    }

    async fn refuse(
        &mut self,
        created: WatchResponse,
        cancel_reason: String,
    ) -> Result<(), Status> {
        let refusal = WatchResponse {
            canceled: true,
            cancel_reason,
            ..created
        };
        self.writer.put(&refusal).await
    }

    /// Keeps the connection that the stream has, unless the cache has left that server.
    fn choose_relay_channel(&mut self, upstream: &dyn Upstream) -> Result<(), Status> {
        let server = upstream.chosen_server();
        self.relay_channel.take_if(|it| it.server != server);
        if self.relay_channel.is_none()
            && let Some(_descriptor) = Descriptor::for_client(&self.call.peer.caller)
        {
            let target = upstream.target(Lane::Dedicated).ok_or_else(no_server)?;
            self.relay_channel = Some(Arc::new(RelayConnection {
                target,
                server,
                _descriptor,
            }));
        }
        Ok(())
    }

    /// Gives a connection that is full or closing no further watches.
    fn retire(&mut self, channel: &RelayChannel) {
        (channel.target.waiting.iter()).for_each(|it| it.retire());
        self.relay_channel.take_if(|it| Arc::ptr_eq(it, channel));
    }

    /// Fails with a watch's `ending`, unless a member has only closed the connection of its relay. It does
    /// that when the cache's former certificate expires.
    pub(super) async fn reopen_if_sent_away(
        &mut self,
        id: i64,
        ending: Status,
    ) -> Result<(), Status> {
        let front = self.call.front.clone();
        let (Source::Relay(relay), Authority::Upstream(upstream)) =
            (&self.watches[&id].source, &front.authority)
        else {
            return Err(ending);
        };
        let ((mut request, era), channel) = (relay.origin.clone(), relay.channel.clone());
        if !Error::Stopped.is(&ending) || upstream.store_kind().is_etcd() {
            return Err(ending);
        }
        request.start_revision = relay.position().0 + 1;
        self.retire(&channel);
        self.choose_relay_channel(&**upstream)?;
        match self.open_relay(&**upstream, request, false).await? {
            Some((relay, answer)) if !answer.canceled && era == front.backend.era() => {
                let watch = self.watches.get_mut(&id).expect("it was found above");
                watch.source = Source::Relay(Box::new(relay));
                Ok(())
            }
            _ => Err(ending),
        }
    }

    /// `None` if upstream does not answer in time, as the stream's other watches wait meanwhile. A
    /// proxy allows only so many streams on a connection, and nothing but silence shows that it is full.
    async fn open_relay(
        &mut self,
        upstream: &dyn Upstream,
        request: WatchCreateRequest,
        is_caches_revision: bool,
    ) -> Result<Option<(Relay, WatchResponse)>, Status> {
        if self
            .relays_refused_until
            .is_some_and(|it| Instant::now() < it)
        {
            return Ok(None);
        }
        while let Some(channel) = &self.relay_channel {
            let has_other_watches = Arc::strong_count(channel) > 1;
            let channel = channel.clone();
            let patience = match has_other_watches {
                true => FULL_CONNECTION_PATIENCE,
                false => RELAY_TIMEOUT,
            };
            let opening = Relay::open(
                &self.call,
                channel.clone(),
                request.clone(),
                is_caches_revision,
            );
            if let Ok(outcome) = timeout(patience, opening).await {
                return outcome.map(Some).inspect_err(|_| self.retire(&channel));
            }
            self.retire(&channel);
            if has_other_watches {
                self.choose_relay_channel(upstream)?;
            }
        }
        self.relays_refused_until = Some(Instant::now() + RELAY_TIMEOUT);
        Ok(None)
    }

    /// Why the watch cannot be created, if it cannot. Where etcd has the same reason, this uses its
    /// exact words, because its client matches on them.
    fn objection(&self, request: &WatchCreateRequest, keys: &KeyRange) -> Option<String> {
        Some(if request.start_revision < 0 {
            Error::Compacted.to_string()
        } else if let Err(denied) = self.call.check_secrets(keys) {
            format!("rpc error: code = PermissionDenied desc = {denied}")
        } else if keys.is_empty() {
            "mvcc: watcher range is empty".into()
        } else if request.watch_id != 0 && self.watches.contains_key(&request.watch_id) {
            "mvcc: duplicate watch ID provided on the WatchStream".into()
        } else if request.watch_id == NO_WATCH {
            "tidemark: watch ID -1 stands for the whole stream".into()
        } else if request
            .filters
            .iter()
            .any(|&filter| FilterType::try_from(filter).is_err())
        {
            "tidemark: unknown watch filter".into()
        } else if self.watches.len() >= MAX_WATCHES {
            format!("tidemark: a stream may hold {MAX_WATCHES} watches")
        } else {
            return None;
        })
    }

    fn follow(
        &self,
        request: &WatchCreateRequest,
        keys: KeyRange,
        identity: HistoryId,
        after: Revision,
    ) -> Source<B::Indexes> {
        let backend = self.call.front.backend.clone();
        let cursor = backend
            .history()
            .watch_keys(&keys, after, |view| view.identity == identity);
        let view = backend.history().view();
        let reaching_back = (after < view.floor).then(|| {
            // A cache that follows this one asks in order to learn how far the window reaches.
            if self.call.front.is_cache() && !self.call.route.from_cache {
                let (old_starts, history) = (self.old_starts.clone(), (identity.0, backend.era()));
                return old_starts.resume(history, keys.clone(), after).boxed();
            }
            async move { backend.reach_back(after).map(|()| None).await }.boxed()
        });
        let wants = |filter: FilterType| !request.filters.contains(&filter.into());
        Source::Local(Local {
            cursor,
            keys,
            wants_puts: wants(FilterType::Noput),
            wants_deletes: wants(FilterType::Nodelete),
            wants_previous: request.prev_kv,
            created_at: view.revision(),
            reaching_back,
        })
    }

    fn automatic_id(&mut self) -> i64 {
        while self.watches.contains_key(&self.next_id) {
            self.next_id += 1;
        }
        self.next_id += 1;
        self.next_id - 1
    }
}

/// Where to pass a watch that starts at the window's floor, if the window cannot get the events
/// of that revision. At the revision of its compaction etcd still has them, but not the versions
/// that they replaced. On an idle etcd that is the current revision.
async fn upstream_at_floor<B: Backend>(
    call: &Call<B>,
    keys: &KeyRange,
    start: Revision,
) -> Option<Arc<dyn Upstream>> {
    let front = &call.front;
    let is_at_floor = || {
        let view = front.view();
        // Keys that are known to have been quiet need nothing from upstream.
        start == view.floor
            && view.revision() <= start + MAX_RELAYED_BEHIND
            && view.last_forgotten_in(keys) >= start
    };
    if !front.backend.store_kind().is_etcd() || call.route.from_cache || !is_at_floor() {
        return None;
    }
    let fetching = timeout(FLOOR_PATIENCE, front.backend.reach_back(start - 1));
    fetching.await.ok().filter(|()| is_at_floor())?;
    front.upstream_for_past(start - 1)
}

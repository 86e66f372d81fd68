//! One etcd watch on one member, reduced to what it proves: changes, and how far they are complete.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use futures::channel::mpsc;
use futures::stream::BoxStream;
use futures::{StreamExt, TryFutureExt};
use tidemark_history::portable;
use tidemark_history::{KeyRange, KnownBases, Revision};
use tidemark_kv::block::Malformed;
use tidemark_proto::etcdserverpb::watch_client::WatchClient;
use tidemark_proto::etcdserverpb::watch_request::RequestUnion;
use tidemark_proto::etcdserverpb::{
    WatchCancelRequest, WatchCreateRequest, WatchProgressRequest, WatchRequest, WatchResponse,
};
use tidemark_proto::mvccpb::event::EventType;
use tidemark_proto::mvccpb::{Event, KeyValue};
use tokio::time::Instant;
use tonic::Code;
use tonic::codec::CompressionEncoding;
use tonic::metadata::MetadataValue;
use tonic::transport::Channel;

use super::unsuitable::check_live;
use super::{Followed, own_request};
use crate::change::RawEvent;
use crate::timing::PROGRESS_RETRY;

/// The largest response that is taken from etcd in one piece: the deletion of two million keys.
const MAX_WHOLE_BYTES: usize = 256 << 20;
/// Previous versions make events larger, and etcd fragments large events cheaply.
const MAX_WHOLE_BYTES_WITH_PREVIOUS: usize = 64 << 20;

type Responses = BoxStream<'static, tonic::Result<WatchResponse>>;

/// What to watch, and on what kind of server.
#[derive(Clone)]
pub struct WatchOptions {
    pub keys: KeyRange,
    pub followed: Arc<Followed>,
    /// Whether events bring the versions that they replaced.
    pub with_previous: bool,
    /// etcd measures a whole fragment again for each event that it adds, which takes minutes for
    /// 50,000 deletions. So it is asked for fragments only after a response has proved too large.
    pub is_etcd: bool,
}

pub struct Watch {
    pub options: WatchOptions,
    /// How far the server had come when it made the latest response.
    pub server_revision: Revision,
    channel: Channel,
    requests: mpsc::Sender<WatchRequest>,
    responses: Responses,
    allows_fragments: bool,
    /// Whether a response that is too large is an error, and not asked for again in fragments.
    is_bounded: bool,
    /// Whether the server has confirmed the present stream's watch. Until then etcd holds its events
    /// back, but not its progress.
    is_created: bool,
    /// Whether the latest response was a fragment that has a sequel.
    is_between_fragments: bool,
    /// Every event up to this revision has been returned.
    through: Revision,
    /// The events of a later revision that the next fragment may add to.
    unfinished: Vec<RawEvent>,
    /// The length of the values that the events of the latest revision replaced.
    replaced_bytes: usize,
    pause: Pause,
}

/// See [`Watch::pause_after`].
#[derive(Clone, Copy, PartialEq, Eq)]
enum Pause {
    Never,
    AfterCreation(Duration),
    At { time: Instant, watch_id: i64 },
    Requested,
}

/// A revision of which only the first events have arrived.
pub struct Unfinished {
    pub revision: Revision,
    /// The length of the values that those replaced.
    pub replaced_bytes: usize,
}

pub enum Update {
    /// All events since the last update, up to `through`. Progress alone has none.
    Events {
        events: Vec<RawEvent>,
        through: Revision,
    },
    /// More events of a revision that is still unfinished.
    Fragment,
    /// The events from before this revision cannot be had.
    Compacted(Revision),
}

impl WatchOptions {
    fn max_whole_bytes(&self) -> usize {
        match self.with_previous {
            true => MAX_WHOLE_BYTES_WITH_PREVIOUS,
            false => MAX_WHOLE_BYTES,
        }
    }

    /// The sender of a new stream's requests, and the call that opens it. Responses come whole up to
    /// `max_bytes`, or with no such limit in fragments.
    fn call(
        &self,
        channel: Channel,
        after: Revision,
        max_bytes: Option<usize>,
        takes_portable_values: bool,
    ) -> (
        mpsc::Sender<WatchRequest>,
        impl Future<Output = tonic::Result<Responses>> + use<>,
    ) {
        let (key, range_end) = self.keys.to_etcd();
        let create = WatchCreateRequest {
            key,
            range_end,
            start_revision: (after + 1).0,
            prev_kv: self.with_previous,
            fragment: max_bytes.is_none(),
            takes_portable_values,
            known_bases: KnownBases::ALL.into(),
            ..WatchCreateRequest::default()
        };
        let (mut requests, outgoing) = mpsc::channel(2);
        let request_union = Some(RequestUnion::CreateRequest(create));
        (requests.try_send(WatchRequest { request_union })).expect("the queue is empty");
        let mut request = own_request(outgoing);
        let is_set = MetadataValue::from_static("true");
        request.metadata_mut().insert("hasleader", is_set);
        let mut client = WatchClient::new(channel)
            .max_decoding_message_size(max_bytes.unwrap_or(usize::MAX))
            .accept_compressed(CompressionEncoding::Zstd);
        let followed = self.followed.clone();
        let opening = async move {
            let responses = client.watch(request).await?.into_inner();
            Ok(followed.admitted(responses, |it| it.header))
        };
        (requests, opening)
    }
}

impl Watch {
    /// Watches for the changes after `after`.
    pub async fn open(
        channel: Channel,
        options: WatchOptions,
        after: Revision,
    ) -> anyhow::Result<Self> {
        let max_bytes = options.is_etcd.then(|| options.max_whole_bytes());
        Self::open_with(channel, options, after, max_bytes, false).await
    }

    /// The same, but Tidemark's servers send values as they hold them, which is [`RawEvent::held`].
    pub async fn open_for_held_values(
        channel: Channel,
        options: WatchOptions,
        after: Revision,
    ) -> anyhow::Result<Self> {
        match options.is_etcd {
            true => Self::open(channel, options, after).await,
            false => Self::open_with(channel, options, after, None, true).await,
        }
    }

    /// The same, but a response of over `max_bytes` is an error that [`is_too_large`].
    pub async fn open_bounded(
        channel: Channel,
        options: WatchOptions,
        after: Revision,
        max_bytes: usize,
    ) -> anyhow::Result<Self> {
        let mut watch = Self::open_with(channel, options, after, Some(max_bytes), false).await?;
        watch.is_bounded = true;
        Ok(watch)
    }

    async fn open_with(
        channel: Channel,
        options: WatchOptions,
        after: Revision,
        max_bytes: Option<usize>,
        takes_portable_values: bool,
    ) -> anyhow::Result<Self> {
        let (requests, opening) =
            options.call(channel.clone(), after, max_bytes, takes_portable_values);
        Ok(Self {
            responses: opening.await?,
            options,
            channel,
            requests,
            allows_fragments: max_bytes.is_none(),
            is_bounded: false,
            is_created: false,
            is_between_fragments: false,
            server_revision: after,
            through: after,
            unfinished: Vec::new(),
            replaced_bytes: 0,
            pause: Pause::Never,
        })
    }

    /// Goes on in a new stream. No revision may be unfinished.
    fn reopen(&mut self, allows_fragments: bool) {
        let max_bytes = (!allows_fragments).then(|| self.options.max_whole_bytes());
        let (requests, opening) =
            (self.options).call(self.channel.clone(), self.through, max_bytes, false);
        (self.requests, self.responses) = (requests, opening.try_flatten_stream().boxed());
        (self.allows_fragments, self.is_created) = (allows_fragments, false);
        self.pause = Pause::Never;
    }

    /// Has [`Watch::next_or_progress`] cancel the watch once it has existed for this long. What the
    /// server has prepared by then still arrives. Reading beyond that opens the watch again.
    pub fn pause_after(&mut self, lifetime: Duration) {
        self.pause = Pause::AfterCreation(lifetime);
    }

    fn pause_if_due(&mut self) {
        if let Pause::At { time, watch_id } = self.pause
            && time <= Instant::now()
        {
            let request_union = Some(RequestUnion::CancelRequest(WatchCancelRequest { watch_id }));
            if (self.requests.try_send(WatchRequest { request_union })).is_ok() {
                self.pause = Pause::Requested;
            }
        }
    }

    /// Asks how far the watch is complete. etcd may drop the request, so the caller repeats it.
    pub fn request_progress(&mut self) {
        let request = Some(RequestUnion::ProgressRequest(WatchProgressRequest {}));
        // A full queue already holds such a request, and a closed one shows in `next`.
        _ = self.requests.try_send(WatchRequest {
            request_union: request,
        });
    }

    /// How many events have arrived of a revision that is not complete yet.
    pub fn held_events(&self) -> usize {
        self.unfinished.len()
    }

    pub fn unfinished(&self) -> Option<Unfinished> {
        self.unfinished.last().map(|event| Unfinished {
            revision: Revision(event.version.mod_revision),
            replaced_bytes: self.replaced_bytes,
        })
    }

    /// Whether etcd has been asked for fragments, which it may be very slow to make.
    pub fn is_etcd_fragmenting(&self) -> bool {
        self.options.is_etcd && self.allows_fragments
    }

    /// Like [`Watch::next`], but keeps asking for progress. On a quiet range, only that shows that
    /// no more events are coming.
    pub async fn next_or_progress(&mut self) -> anyhow::Result<Update> {
        loop {
            self.pause_if_due();
            // Progress on a stream that has no watch left would prove nothing.
            if self.pause != Pause::Requested {
                self.request_progress();
            }
            if let Ok(update) = tokio::time::timeout(PROGRESS_RETRY, self.next()).await {
                return update;
            }
        }
    }

    /// The next response that adds anything. Cancelling it loses nothing.
    pub async fn next(&mut self) -> anyhow::Result<Update> {
        loop {
            let response = match self.responses.next().await.context("the watch ended")? {
                // etcd puts up to a thousand revisions in one response. Above 2 GiB it fails itself.
                Err(failure)
                    if !self.allows_fragments && !self.is_bounded && is_too_large(&failure) =>
                {
                    self.reopen(true);
                    continue;
                }
                response => response?,
            };
            let header_revision = (self.options.followed).revision_in(response.header.as_ref())?;
            self.server_revision = header_revision;
            if response.compact_revision > 0 {
                return Ok(Update::Compacted(Revision(response.compact_revision)));
            }
            // etcd may forget that a cancelled watch wanted previous versions before it has added them.
            let lacks_previous = |event: &Event| {
                let is_creation = event.kv.as_ref().is_some_and(|it| it.version == 1);
                self.options.with_previous && event.prev_kv.is_none() && !is_creation
            };
            match self.pause {
                Pause::AfterCreation(lifetime) if response.created => {
                    let (time, watch_id) = (Instant::now() + lifetime, response.watch_id);
                    self.pause = Pause::At { time, watch_id };
                }
                Pause::Requested
                    if response.canceled || response.events.iter().any(lacks_previous) =>
                {
                    self.reopen(false);
                    continue;
                }
                _ => {}
            }
            if response.canceled {
                bail!("the watch was cancelled: {}", response.cancel_reason);
            }
            ensure!(response.bases.is_none(), Malformed::OldRelease);
            let is_progress = self.is_created && !response.created;
            self.is_created |= response.created;
            let through = match self.take_in_order(response.events, response.portable_values)? {
                Some(last) if response.fragment => last - 1,
                Some(last) => last,
                // Only in a progress notification does the header say what has been delivered.
                None if is_progress && self.unfinished.is_empty() => header_revision,
                None => continue,
            };
            let was_fragmented =
                std::mem::replace(&mut self.is_between_fragments, response.fragment);
            if through <= self.through {
                match response.fragment {
                    true => return Ok(Update::Fragment),
                    false => continue,
                }
            }
            self.through = through;
            let whole =
                (self.unfinished).partition_point(|it| it.version.mod_revision <= through.0);
            let later = self.unfinished.split_off(whole);
            let events = std::mem::replace(&mut self.unfinished, later);
            let has_caught_up = !was_fragmented || through >= header_revision;
            if self.is_etcd_fragmenting() && !response.fragment && has_caught_up {
                self.reopen(false);
            }
            return Ok(Update::Events { events, through });
        }
    }

    /// Adds a response's events to those that are held, and returns the revision of its last.
    fn take_in_order(
        &mut self,
        events: Vec<Event>,
        has_portable_values: bool,
    ) -> anyhow::Result<Option<Revision>> {
        let mut last = None;
        for event in events {
            let (kind, mut prev_kv) = (event.r#type(), event.prev_kv);
            let mut version = event.kv.context("an event has no key")?;
            match kind {
                EventType::Put => check_live(&version)?,
                EventType::Delete => {
                    version = KeyValue {
                        key: version.key,
                        mod_revision: version.mod_revision,
                        ..KeyValue::default()
                    }
                }
            }
            prev_kv.iter().try_for_each(check_live)?;
            let held = self
                .unfinished
                .last()
                .map(|it| Revision(it.version.mod_revision));
            let (revision, lowest) = (
                Revision(version.mod_revision),
                held.unwrap_or(self.through + 1),
            );
            ensure!(
                revision >= lowest,
                "revision {revision} arrived when {lowest} or later was due"
            );
            if held != Some(revision) {
                self.replaced_bytes = 0;
            }
            let take_value = |version: Option<&mut KeyValue>| {
                let bytes = version.map(|it| std::mem::take(&mut it.value));
                portable::read(&bytes.unwrap_or_default()).context("a value cannot be unpacked")
            };
            let held = match has_portable_values {
                true => Some(
                    [
                        take_value(Some(&mut version))?,
                        take_value(prev_kv.as_mut())?,
                    ]
                    .into(),
                ),
                false => None,
            };
            let event = RawEvent {
                version,
                previous: prev_kv.map(Box::new),
                held,
            };
            self.replaced_bytes += event.previous_entry().map_or(0, |old| old.value.len());
            last = Some(revision);
            self.unfinished.push(event);
        }
        Ok(last)
    }
}

/// Whether a message was over the limit of this side, or of the server.
pub fn is_too_large(failure: &tonic::Status) -> bool {
    let message = failure.message();
    match failure.code() {
        Code::OutOfRange => message.contains("too large"),
        Code::ResourceExhausted => message.contains("too large") || message.contains("larger than"),
        _ => false,
    }
}

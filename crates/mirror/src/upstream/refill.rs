//! Copies the cached range from all members at once.
//!
//! Each part is read at whatever revision its member has, so no revision is pinned, compaction
//! cannot spoil a refill, and another member can take over at any key. Replaying the feed over the
//! copy then makes it exact: a key that changed meanwhile is overwritten by its last event, and any
//! other was the same at every revision that a part could have been read at.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use tidemark_history::{Key, KeyRange, Revision};
use tidemark_kv::{block, packed};
use tidemark_net::threads;
use tidemark_proto::etcdserverpb::kv_client::KvClient;
use tidemark_proto::etcdserverpb::{RangeRequest, RangeResponse};
use tidemark_proto::tidemark::v1::refill_client::RefillClient;
use tidemark_proto::tidemark::v1::{ScanRequest, SplitRequest};
use tokio::runtime::Handle;
use tonic::Code;
use tonic::transport::Channel;

use super::members::Member;
use super::{Patience, RETRY_PAUSE, revision_in};
use crate::Mirror;
use crate::barrier::Mark;
use crate::index::{Index, IndexPart, Record, Snapshot, admit, admit_as};

/// One for each core, within these. One decodes about 1 GB/s, and a member prepares one block at a
/// time for each. A small machine needs more than it has cores, to fill its link.
const MIN_STREAMS: usize = 12;
const MAX_STREAMS: usize = 24;
/// Several for each stream, so that a slow member ends up with fewer.
const PARTS: u32 = 96;
const MIN_KEYS_PER_PART: u64 = 64;
/// From plain etcd. It counts the rest of the range for every page, so parts are kept short.
const ETCD_PAGE_KEYS: i64 = 500;
const ETCD_PART_KEYS: usize = 2_000;
const ETCD_SURVEY_KEYS: i64 = 100_000;
const PATIENCE: Patience = Patience(Duration::from_secs(1));

/// Every key, each as it was at some revision from the start's up to [`Copy::newest`].
pub struct Copy(Vec<Part>);

impl Copy {
    pub fn newest(&self) -> Revision {
        self.0
            .iter()
            .map(|part| part.newest)
            .max()
            .unwrap_or_default()
    }

    /// The state at `through`, given each key's last change from the start up to it. It must not be
    /// below [`Copy::newest`].
    pub fn make_exact(
        self,
        mirror: &Mirror,
        changes: BTreeMap<Key, Arc<Record>>,
        through: Revision,
    ) -> (Snapshot, Index) {
        let (records, postings): (Vec<_>, Vec<_>) = self
            .0
            .into_iter()
            .map(|part| (part.records, part.postings))
            .unzip();
        let replay = || {
            let mut state = Snapshot::from_sorted(through, records.into_iter().flatten());
            let replaced: Vec<_> = changes
                .values()
                .map(|last| {
                    (
                        state.set(&last.key, (!last.is_tombstone()).then(|| last.clone())),
                        last,
                    )
                })
                .collect();
            (state, replaced)
        };
        let ((state, replaced), mut index) = rayon::join(replay, || {
            Index::assemble(mirror.catalog.clone(), postings, through)
        });
        for (previous, last) in replaced {
            index.change(previous.as_deref(), last);
        }
        (state, index)
    }
}

/// How the members can be read.
#[derive(Clone, Copy)]
enum Protocol {
    Tidemark,
    Etcd,
}

/// Copies the range at `start` or later. It keeps trying until it has all of it.
pub async fn refill(mirror: &Arc<Mirror>, start: Mark) -> Copy {
    let mut source = Source::new(mirror, start, mirror.members.preferred());
    let (protocol, cuts) = loop {
        match source.survey().await {
            Ok(survey) => break survey,
            Err(failure) => source.move_on(failure).await,
        }
    };
    let range = &mirror.members.range;
    let starts = [range.start.clone()].into_iter().chain(cuts.clone());
    let ends = cuts.into_iter().map(Some).chain([range.end.clone()]);
    let parts: Vec<_> = starts
        .zip(ends)
        .map(|(start, end)| KeyRange { start, end })
        .collect();
    let cores = Handle::current().metrics().num_workers();
    let streams = parts.len().min(cores.clamp(MIN_STREAMS, MAX_STREAMS));
    let queue = Arc::new(Mutex::new(Vec::from_iter(parts.into_iter().enumerate())));
    let copy_parts = |stream| {
        let (mirror, queue) = (mirror.clone(), queue.clone());
        // A block is then still in one core's cache from the socket to the index.
        threads::run_alone(async move {
            let member = mirror
                .members
                .rotation(stream)
                .next()
                .expect("it has no end");
            let mut source = Source::new(&mirror, start, member);
            let mut copied = Vec::new();
            while let Some((position, rest)) = source.take_part(&queue) {
                let mut part = Part {
                    rest,
                    ..Part::default()
                };
                while let Err(failure) = source.read(protocol, &mut part).await {
                    source.move_on(failure).await;
                }
                copied.push((position, part));
            }
            copied
        })
    };
    let mut parts: Vec<_> = join_all((0..streams).map(copy_parts))
        .await
        .into_iter()
        .flatten()
        .collect();
    parts.sort_by_key(|&(position, _)| position);
    Copy(parts.into_iter().map(|(_, part)| part).collect())
}

/// A part of the range that is being copied.
#[derive(Default)]
struct Part {
    rest: KeyRange,
    /// In key order.
    records: Vec<Arc<Record>>,
    postings: IndexPart,
    newest: Revision,
}

/// One stream's way to the store.
struct Source<'a> {
    mirror: &'a Mirror,
    start: Mark,
    member: &'a Member,
    channel: Option<Channel>,
    patience: Patience,
    packed: packed::Reader,
}

impl<'a> Source<'a> {
    fn new(mirror: &'a Mirror, start: Mark, member: &'a Member) -> Self {
        Self {
            mirror,
            start,
            member,
            channel: None,
            patience: PATIENCE,
            packed: packed::Reader::default(),
        }
    }

    /// Every cache asks the same member for the same parts, so that it compresses them only once.
    /// A stream whose member has none left helps the others, from the far end.
    fn take_part(&self, queue: &Mutex<Vec<(usize, KeyRange)>>) -> Option<(usize, KeyRange)> {
        let mut queue = queue.lock();
        let is_own =
            |&(position, _): &(usize, _)| self.mirror.members.is_turn_of(self.member, position);
        match queue.iter().position(is_own) {
            Some(own) => Some(queue.remove(own)),
            None => queue.pop(),
        }
    }

    async fn channel(&mut self) -> anyhow::Result<Channel> {
        if let Some(channel) = &self.channel {
            return Ok(channel.clone());
        }
        Ok(self
            .channel
            .insert(self.patience.wait(self.member.connect()).await?)
            .clone())
    }

    async fn move_on(&mut self, failure: anyhow::Error) {
        tracing::debug!(
            member = self.member.url,
            "refilling from another member: {failure:#}"
        );
        tokio::time::sleep(RETRY_PAUSE).await;
        self.member = self.mirror.members.instead_of(self.member);
        self.channel = None;
    }

    /// Finds the keys to cut the range at. They only balance the work, so any member's will do.
    async fn survey(&mut self) -> anyhow::Result<(Protocol, Vec<Bytes>)> {
        let mut rest = self.mirror.members.range.clone();
        let (key, range_end) = rest.to_etcd();
        let mut client = RefillClient::new(self.channel().await?);
        let split = async {
            anyhow::Ok(
                client
                    .split(SplitRequest {
                        key,
                        range_end,
                        parts: PARTS,
                    })
                    .await,
            )
        };
        match self
            .patience
            .wait(split)
            .await?
            .map(tonic::Response::into_inner)
        {
            Ok(split) if split.count < MIN_KEYS_PER_PART => {
                return Ok((Protocol::Tidemark, Vec::new()));
            }
            Ok(split) => {
                let stride = (u64::from(PARTS) * MIN_KEYS_PER_PART).div_ceil(split.count) as usize;
                return Ok((
                    Protocol::Tidemark,
                    split.keys.into_iter().step_by(stride).collect(),
                ));
            }
            Err(refusal) => ensure!(refusal.code() == Code::Unimplemented, refusal),
        }
        let mut cuts = Vec::new();
        loop {
            let page = self.page(&rest, ETCD_SURVEY_KEYS, true).await?;
            let ends = page.kvs.chunks(ETCD_PART_KEYS).filter_map(<[_]>::last);
            cuts.extend(ends.map(|kv| KeyRange::successor(&kv.key)));
            match cuts.last() {
                Some(cut) if page.more => rest.start = cut.clone(),
                _ => return Ok((Protocol::Etcd, cuts)),
            }
        }
    }

    async fn read(&mut self, protocol: Protocol, part: &mut Part) -> anyhow::Result<()> {
        match protocol {
            _ if part.rest.is_empty() => Ok(()),
            Protocol::Tidemark => self.scan(part).await,
            Protocol::Etcd => loop {
                let page = self.page(&part.rest, ETCD_PAGE_KEYS, false).await?;
                let revision = revision_in(page.header.as_ref(), self.start.identity)?;
                let records = page
                    .kvs
                    .iter()
                    .map(|kv| admit(&self.mirror.catalog, kv.into()));
                self.keep(part, revision, records.collect())?;
                if !page.more {
                    return Ok(());
                }
            },
        }
    }

    async fn scan(&mut self, part: &mut Part) -> anyhow::Result<()> {
        let (key, range_end) = part.rest.to_etcd();
        let min_revision = self.start.revision.0;
        let mut client =
            RefillClient::new(self.channel().await?).max_decoding_message_size(block::MAX_BYTES);
        let request = ScanRequest {
            key,
            range_end,
            min_revision,
        };
        let mut blocks = self.patience.wait(client.scan(request)).await?.into_inner();
        let mut next = Some(
            self.patience
                .wait(blocks.message())
                .await?
                .context("a scan sent nothing")?,
        );
        while let Some(block) = next {
            revision_in(block.header.as_ref(), self.start.identity)?;
            let payload = block::unpack(&block)?;
            let records = self.packed.read(&payload, |entry, value| {
                admit_as(&self.mirror.catalog, entry, value)
            })?;
            self.keep(part, Revision(block.revision), records)?;
            next = self.patience.wait(blocks.message()).await?;
        }
        Ok(())
    }

    async fn page(
        &mut self,
        range: &KeyRange,
        limit: i64,
        keys_only: bool,
    ) -> anyhow::Result<RangeResponse> {
        let (key, range_end) = range.to_etcd();
        let request = RangeRequest {
            key,
            range_end,
            limit,
            keys_only,
            serializable: true,
            ..RangeRequest::default()
        };
        let mut client = KvClient::new(self.channel().await?).max_decoding_message_size(usize::MAX);
        Ok(self
            .patience
            .wait(client.range(request))
            .await?
            .into_inner())
    }

    /// Adds the next keys of `part`, which were read at `revision`.
    fn keep(
        &self,
        part: &mut Part,
        revision: Revision,
        records: Vec<Arc<Record>>,
    ) -> anyhow::Result<()> {
        ensure!(
            revision >= self.start.revision,
            "it is still at revision {revision}"
        );
        ensure!(
            records.is_sorted_by(|a, b| a.key < b.key),
            "it sent keys out of order"
        );
        if let (Some(first), Some(last)) = (records.first(), records.last()) {
            ensure!(
                part.rest.contains(&first.key) && part.rest.contains(&last.key),
                "it sent other keys"
            );
            part.rest.start = KeyRange::successor(&last.key);
        }
        // Also with no entries: that there are none is a fact of this revision.
        part.newest = part.newest.max(revision);
        for record in records {
            part.postings.push(&self.mirror.catalog, &record);
            part.records.push(record);
        }
        Ok(())
    }
}

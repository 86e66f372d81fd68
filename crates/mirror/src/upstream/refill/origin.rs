//! The store as a provider of keys: in blocks from Tidemark's servers, and in pages from etcd.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, ensure};
use bytes::Bytes;
use tidemark_history::{KeyRange, KnownBases, Revision};
use tidemark_proto::etcdserverpb::kv_client::KvClient;
use tidemark_proto::etcdserverpb::{RangeRequest, RangeResponse};
use tidemark_proto::tidemark::v1::{Block, ScanRequest, SplitRequest};
use tonic::Streaming;

use super::provider::{Piece, Provider, Turn};
use crate::cuts::{self, MAX_PART_KEYS};
use crate::index::{Record, admit};
use crate::upstream::replaced::ReplacedVersions;
use crate::upstream::source::Source;
use crate::upstream::unsuitable::check_live;

/// Several for each stream, so that a slow member ends up with fewer.
pub const MIN_PARTS: u64 = 96;
/// As many as a member will cut a range into.
const MAX_PARTS: u32 = 4096;
const MIN_PART_KEYS: u64 = 64;
/// etcd holds several copies of a page while it sends it, and tells no sizes beforehand. So a stream's
/// pages start small, and grow towards [`ETCD_PAGE_BYTES`] as far as the values so far allow.
const ETCD_PAGE_KEYS: RangeInclusive<usize> = 8..=512;
const ETCD_PAGE_BYTES: usize = 8 << 20;
const ETCD_PAGE_GROWTH: usize = 8;
/// etcd before 3.7 loads the values of a page even if only its keys are asked for, so large pages cost
/// it memory. Small ones cost it time, since it counts the rest of the range for each.
const ETCD_SURVEY_PAGES: u64 = 32;

/// One stream from the store.
pub struct Origin {
    source: Source,
    replaced: ReplacedVersions,
    page_keys: usize,
    scan: Option<Scan>,
}

/// A call that is under way.
struct Scan {
    blocks: Streaming<Block>,
    /// The keys that it has yet to send.
    rest: KeyRange,
    /// That of its latest block.
    revision: Option<Revision>,
}

impl Origin {
    pub fn new(source: Source) -> Self {
        Self {
            replaced: ReplacedVersions::new(&source.upstream, source.start),
            source,
            page_keys: *ETCD_PAGE_KEYS.start(),
            scan: None,
        }
    }

    /// Spares the first request the wait for a connection. If this fails, that tries again.
    pub async fn connect(&mut self) {
        _ = self.source.channel().await;
    }

    /// Leaves the member for another.
    pub async fn move_on(&mut self, failure: &anyhow::Error) {
        // The page may have been too large to arrive in time.
        (self.page_keys, self.scan) = (*ETCD_PAGE_KEYS.start(), None);
        self.source.move_on("copy the keys", failure).await;
    }

    /// `None` if the member has no such call.
    async fn open_scan(&mut self, keys: &KeyRange) -> anyhow::Result<Option<Scan>> {
        let (key, range_end) = keys.to_etcd();
        let request = ScanRequest {
            key,
            range_end,
            min_revision: self.source.start.revision.0,
            mixes_revisions: true,
            known_bases: KnownBases::ALL.into(),
        };
        let scan = (self.source).call(|mut client| async move { client.scan(request).await });
        Ok(scan.await?.map(|blocks| Scan {
            blocks,
            rest: keys.clone(),
            revision: None,
        }))
    }

    async fn next_block(&mut self, mut scan: Scan) -> anyhow::Result<Piece> {
        while let Some(block) = self.source.patience.wait(scan.blocks.message()).await? {
            let (records, revision) = (self.source.read_block(&block)?, Revision(block.revision));
            scan.revision = Some(revision);
            if !records.is_empty() {
                let piece = leading_piece(&scan.rest, revision, records);
                scan.rest.start = piece.keys.end.clone().expect("it ends with a key");
                self.scan = Some(scan);
                return Ok(piece);
            }
        }
        Ok(Piece {
            keys: scan.rest,
            revision: scan.revision.context("a scan sent nothing")?,
            records: Vec::new(),
        })
    }

    async fn next_page(
        &mut self,
        keys: &KeyRange,
        turn: Option<Turn<'_>>,
    ) -> anyhow::Result<Piece> {
        let page = page(&mut self.source, keys, self.page_keys as i64, false).await?;
        drop(turn);
        let bytes: usize = page.kvs.iter().map(|kv| kv.value.len()).sum();
        let fitting = (page.kvs.len() * ETCD_PAGE_BYTES).checked_div(bytes);
        self.page_keys = (self.page_keys * ETCD_PAGE_GROWTH)
            .min(fitting.unwrap_or(usize::MAX))
            .clamp(*ETCD_PAGE_KEYS.start(), *ETCD_PAGE_KEYS.end());
        let revision = self.source.followed.revision_in(page.header.as_ref())?;
        page.kvs.iter().try_for_each(check_live)?;
        let catalog = &self.source.upstream.catalog();
        let records = Vec::from_iter(page.kvs.iter().map(|kv| admit(catalog, kv.into())));
        ensure!(!page.more || !records.is_empty(), "it sent an empty page");
        Ok(match page.more {
            true => leading_piece(keys, revision, records),
            false => Piece {
                keys: keys.clone(),
                revision,
                records,
            },
        })
    }
}

impl Provider for Origin {
    async fn first_piece(
        &mut self,
        keys: &KeyRange,
        turn: Option<Turn<'_>>,
    ) -> anyhow::Result<Piece> {
        let scan = match self.scan.take().filter(|it| it.rest == *keys) {
            Some(scan) => Some(scan),
            None => self.open_scan(keys).await?,
        };
        let mut piece = match scan {
            Some(scan) => self.next_block(scan).await?,
            None => self.next_page(keys, turn).await?,
        };
        piece.check(keys, self.source.start.revision)?;
        self.replaced.complete_all(&mut piece.records).await;
        Ok(piece)
    }

    /// Every mirror asks the same member for the same parts, so that it compresses them only once.
    fn prefers(&self, part: usize) -> bool {
        let members = &self.source.upstream.members;
        std::ptr::eq(self.source.member(), &**members.in_turn(part))
    }
}

/// The piece of `keys` that ends with the last of `records`.
fn leading_piece(keys: &KeyRange, revision: Revision, records: Vec<Arc<Record>>) -> Piece {
    Piece {
        keys: KeyRange {
            start: keys.start.clone(),
            end: records.last().map(|last| KeyRange::successor(&last.key)),
        },
        revision,
        records,
    }
}

/// Finds the keys to cut the range at. Any member's will do. But mirrors that ask the same one get the
/// same parts, and so the same blocks. Reading all of etcd's keys for them waits for `last_resort`.
pub async fn survey(
    source: &mut Source,
    has_peers: bool,
    last_resort: impl Future,
) -> anyhow::Result<Vec<Bytes>> {
    let mut rest = source.upstream.keys().clone();
    let (key, range_end) = rest.to_etcd();
    let request = SplitRequest {
        key,
        range_end,
        parts: MAX_PARTS,
    };
    let split = source.call(|mut client| async move { client.split(request).await });
    if let Some(split) = split.await? {
        (source.upstream.expected_bytes).store(split.bytes as usize, Relaxed);
        let part_keys = (split.count / MIN_PARTS).clamp(MIN_PART_KEYS, MAX_PART_KEYS);
        let stride = (part_keys * split.keys.len() as u64).div_ceil(split.count.max(1));
        let stride = stride.max(1) as usize;
        return Ok(split
            .keys
            .into_iter()
            .skip(stride - 1)
            .step_by(stride)
            .collect());
    }
    if has_peers || source.upstream.keeps_cuts() {
        let key = KeyRange::key(&cuts::note_key(&source.upstream.settings));
        if let Some(note) = page(source, &key, 1, false).await?.kvs.first() {
            return Ok(cuts::decode(&note.value, &rest));
        }
    }
    last_resort.await;
    let (mut cuts, mut page_keys) = (Vec::new(), MAX_PART_KEYS);
    loop {
        let page = page(source, &rest, page_keys as i64, true).await?;
        page_keys =
            page_keys.max((page.count as u64 / ETCD_SURVEY_PAGES).next_multiple_of(MAX_PART_KEYS));
        let ends = page
            .kvs
            .chunks(MAX_PART_KEYS as usize)
            .filter_map(<[_]>::last);
        cuts.extend(ends.map(|kv| KeyRange::successor(&kv.key)));
        match cuts.last() {
            Some(cut) if page.more => rest.start = cut.clone(),
            _ => return Ok(cuts),
        }
    }
}

async fn page(
    source: &mut Source,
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
    let mut client = KvClient::new(source.channel().await?).max_decoding_message_size(usize::MAX);
    Ok(source
        .patience
        .wait(client.range(request))
        .await?
        .into_inner())
}

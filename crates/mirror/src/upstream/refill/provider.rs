//! The one loop that fills a copy, from whatever provides keys: the origin, or another cache.

use std::sync::Arc;

use anyhow::ensure;
use tidemark_history::{KeyRange, Revision};
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;

use super::ledger::{Ledger, Rank, Reader};
use crate::barrier::Probed;
use crate::index::{IndexPart, Record};
use crate::upstream::Upstream;

/// All keys of a range, exactly as they were at one revision.
#[derive(Clone)]
pub struct Piece {
    pub keys: KeyRange,
    pub revision: Revision,
    /// In key order.
    pub records: Vec<Arc<Record>>,
}

/// Gives keys, and never freshness.
pub trait Provider {
    /// The first piece of `keys`, which begins where they do. It drops `turn` once that has arrived.
    async fn first_piece(
        &mut self,
        keys: &KeyRange,
        turn: Option<Turn<'_>>,
    ) -> anyhow::Result<Piece>;

    /// Whether it would rather read the part at this position than another.
    fn prefers(&self, _part: usize) -> bool {
        true
    }
}

/// One attempt at a copy, which all its streams share.
pub struct Attempt {
    pub upstream: Arc<Upstream>,
    pub start: Probed,
    pub ledger: watch::Sender<Ledger>,
    /// The most that this cache may have at the origin at once.
    pub most_requests: usize,
}

/// Counts as a request at the origin until it is dropped.
pub struct Turn<'a>(&'a Attempt);

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.0.ledger.send_modify(Ledger::end_request);
    }
}

/// Consecutive pieces that one stream has kept.
pub struct Part {
    pub keys: KeyRange,
    /// In key order.
    pub records: Vec<Arc<Record>>,
    pub postings: IndexPart,
    pub newest: Revision,
}

/// What one stream has kept. It is handed in when the stream is dropped, so that ending a stream
/// loses no keys that have been struck off.
pub struct Kept {
    parts: Vec<Part>,
    collector: mpsc::UnboundedSender<Vec<Part>>,
}

impl Kept {
    /// The first of a copy, and the parts of all, once all have been dropped.
    pub fn collect() -> (Self, impl Future<Output = Vec<Part>>) {
        let (collector, mut handed_in) = mpsc::unbounded_channel();
        let collecting = async move {
            let mut all = Vec::new();
            while let Some(parts) = handed_in.recv().await {
                all.extend(parts);
            }
            all
        };
        let parts = Vec::new();
        (Self { parts, collector }, collecting)
    }

    /// An empty one for another stream of the same copy.
    pub fn another(&self) -> Self {
        Self {
            parts: Vec::new(),
            collector: self.collector.clone(),
        }
    }
}

impl Drop for Kept {
    fn drop(&mut self) {
        _ = self.collector.send(std::mem::take(&mut self.parts));
    }
}

impl Piece {
    /// Fails if it could not be part of a copy of `keys` that is to be replayed from `start`.
    pub fn check(&self, keys: &KeyRange, start: Revision) -> anyhow::Result<()> {
        let (revision, records) = (self.revision, &self.records);
        ensure!(revision >= start, "it is still at revision {revision}");
        ensure!(
            records.is_sorted_by(|a, b| a.key < b.key),
            "it sent keys out of order"
        );
        let mut ends = records.first().into_iter().chain(records.last());
        ensure!(
            !self.keys.is_empty()
                && keys.covers(&self.keys)
                && ends.all(|it| self.keys.contains(&it.key)),
            "it sent other keys"
        );
        Ok(())
    }
}

impl Attempt {
    /// Completes when no key is missing.
    pub async fn completed(&self) {
        _ = self.ledger.subscribe().wait_for(Ledger::is_complete).await;
    }

    /// Waits until some keys are free, and claims them.
    pub async fn claim(&self, reader: Reader, provider: &impl Provider) {
        let mut changes = self.ledger.subscribe();
        let claim = |ledger: &mut Ledger| {
            ledger
                .claim(reader, |part| provider.prefers(part))
                .is_some()
        };
        while !self.ledger.send_if_modified(claim) {
            _ = changes.changed().await;
        }
    }

    async fn turn(&self) -> Turn<'_> {
        let mut changes = self.ledger.subscribe();
        while !(self.ledger).send_if_modified(|it| it.begin_request(self.most_requests)) {
            _ = changes.changed().await;
        }
        Turn(self)
    }

    /// Reads what `reader` has claimed, until the ledger gives the rest to another. Each piece is
    /// shown to `pass_on` before it is struck off, so that a claim never ends before its keys are on offer.
    pub async fn read_claim(
        &self,
        reader: Reader,
        provider: &mut impl Provider,
        kept: &mut Kept,
        pass_on: impl Fn(&Piece),
    ) -> anyhow::Result<()> {
        loop {
            let turn = match reader.peer {
                None => Some(self.turn().await),
                Some(_) => None,
            };
            let mut rest = None;
            self.ledger
                .send_modify(|it| rest = it.rest_of_claim(reader));
            let Some(rest) = rest else {
                return Ok(());
            };
            let began = Instant::now();
            let piece = provider.first_piece(&rest, turn).await?;
            let took = began.elapsed();
            pass_on(&piece);
            if reader.peer.is_none() {
                (self.upstream.metrics.keys_from_store).inc_by(piece.records.len() as u64);
                let bytes = weight_of(&piece.records);
                self.ledger
                    .send_modify(|it| it.note_page_from_origin(bytes, took));
            }
            self.keep(piece, reader.peer, kept);
        }
    }

    /// Adds those keys of a checked piece to `kept` that no other stream has brought.
    pub fn keep(&self, piece: Piece, giver: Option<Rank>, kept: &mut Kept) {
        self.upstream.proof.note_copy_progress();
        let (parts, mut new) = (&mut kept.parts, Vec::new());
        self.ledger.send_modify(|it| new = it.receive(&piece.keys));
        let (catalog, mut records) = (
            self.upstream.catalog(),
            piece.records.into_iter().peekable(),
        );
        for keys in new {
            let is_next = |part: &Part| part.keys.end.as_ref() == Some(&keys.start);
            if !parts.last().is_some_and(is_next) {
                parts.push(Part {
                    keys: keys.clone(),
                    records: Vec::new(),
                    postings: IndexPart::default(),
                    newest: Revision(0),
                });
            }
            let part = parts.last_mut().expect("there is one now");
            // Also with no records: that there are none is a fact of this revision.
            (part.keys.end, part.newest) = (keys.end.clone(), part.newest.max(piece.revision));
            while records.next_if(|it| it.key[..] < keys.start[..]).is_some() {}
            let count_before = part.records.len();
            while let Some(record) = records.next_if(|it| keys.contains(&it.key)) {
                part.postings.push(&catalog, &record);
                part.records.push(record);
            }
            if let Some(rank) = giver {
                let added = &part.records[count_before..];
                (self.upstream.metrics.keys_from_peers).inc_by(added.len() as u64);
                self.ledger
                    .send_modify(|it| it.note_delivery(rank, weight_of(added)));
            }
        }
    }
}

/// Roughly the bytes that take as long to read as `records` do.
fn weight_of(records: &[Arc<Record>]) -> usize {
    const BYTES_PER_KEY: usize = 256;
    records
        .iter()
        .map(|it| BYTES_PER_KEY + it.value.len())
        .sum()
}

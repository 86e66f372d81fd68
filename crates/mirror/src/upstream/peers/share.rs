//! What a starting cache passes on: the pages that it has read from etcd itself.
//!
//! Nothing that came from another cache is among them, so no ring of caches can wait for each other, or
//! vouch for each other's data.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::ensure;
use parking_lot::Mutex;
use tidemark_history::{KeyRange, KnownBases, Revision};
use tidemark_kube::Catalog;
use tidemark_proto::tidemark::v1 as sent;
use tokio::sync::OnceCell;

use super::wire;
use crate::index::View;
use crate::upstream::members::{Continuity, RollCall};
use crate::upstream::refill::{Attempt, Piece};

pub struct Share {
    pub attempt: Arc<Attempt>,
    /// The pages are of this history.
    pub(super) continuity: Continuity,
    /// Unless etcd has lost writes since this.
    pub(super) roll_call: RollCall,
    /// That at its beginning.
    catalog: Arc<Catalog>,
    /// In the order of their arrival. `None` if the mirror shares nothing.
    pages: Option<Mutex<Vec<Arc<Page>>>>,
}

pub struct Page {
    piece: Piece,
    /// What it was decoded under, unless that has changed during the copy.
    catalog: Option<Arc<Catalog>>,
    /// Made once for all takers of this release.
    blocks: OnceCell<Vec<sent::Piece>>,
}

impl Share {
    /// It is on offer until it is dropped. Call before the attempt reads anything.
    pub fn begin(attempt: Arc<Attempt>) -> Arc<Self> {
        let upstream = attempt.upstream.clone();
        let share = Arc::new(Self {
            attempt,
            continuity: upstream.members.continuity(),
            roll_call: upstream.members.roll_call(),
            catalog: upstream.catalog(),
            pages: upstream.peer_port().map(|_| Mutex::default()),
        });
        *upstream.peers.share.lock() = Arc::downgrade(&share);
        share
    }

    /// Adds a page from the origin. While others wait for it, its reader compresses it, so that a cache
    /// which is short of processor time promises no more than it can send.
    pub fn add(&self, piece: &Piece) {
        if let Some(pages) = &self.pages {
            let is_awaited = self.attempt.ledger.borrow().has_starting_peers();
            let is_unchanged =
                |it: &Arc<Catalog>| Arc::ptr_eq(it, &self.attempt.upstream.catalog());
            let mut page = Page {
                piece: piece.clone(),
                catalog: Some(self.catalog.clone()).filter(is_unchanged),
                blocks: OnceCell::new(),
            };
            if is_awaited {
                page.blocks = page.make_blocks().into();
            }
            pages.lock().push(Arc::new(page));
        }
    }

    /// What is promised to a taker who has been sent so many pages, and the next of them.
    pub(super) fn after(&self, sent: usize) -> (Vec<KeyRange>, Option<Arc<Page>>) {
        let Some(pages) = &self.pages else {
            return (Vec::new(), None);
        };
        // A page is added before its claim moves on, so in this order none is missed.
        let mut ranges = Vec::from_iter(self.attempt.ledger.borrow().own_claims().cloned());
        let pages = pages.lock();
        ranges.extend(pages[sent..].iter().map(|it| it.piece.keys.clone()));
        ranges.sort();
        ranges.dedup_by(|next, earlier| {
            let is_adjacent = earlier.end.as_ref() == Some(&next.start);
            is_adjacent
                .then(|| earlier.end = next.end.clone())
                .is_some()
        });
        (ranges, pages.get(sent).cloned())
    }
}

impl Page {
    /// The page as it was at `oldest` or later. One that was read before the taker's feed began is
    /// brought forward by the events in `view`.
    pub(super) async fn blocks(
        &self,
        view: &View,
        oldest: Revision,
        known: KnownBases,
    ) -> anyhow::Result<Vec<sent::Piece>> {
        let Piece {
            keys,
            revision,
            records,
        } = &self.piece;
        let mut changes = Vec::new();
        if *revision < oldest {
            ensure!(
                view.floor <= *revision && oldest <= view.revision(),
                "its window lacks the changes since revision {revision}"
            );
            changes.extend(
                (view.events(*revision, oldest)).filter(|it| keys.contains(&it.record.key)),
            );
        }
        let revision = oldest.max(*revision);
        if changes.is_empty() && known == KnownBases::ALL {
            let make = async { self.make_blocks() };
            let blocks = self.blocks.get_or_init(|| make).await.iter().cloned();
            let revision = revision.0;
            return Ok(blocks.map(|it| sent::Piece { revision, ..it }).collect());
        }
        let mut versions = BTreeMap::from_iter(records.iter().map(|it| (&it.key, Some(it))));
        versions.extend(changes.iter().map(|it| (&it.record.key, it.current())));
        Ok(wire::pieces(
            keys,
            revision,
            versions.into_values().flatten(),
            known,
            None,
        )
        .collect())
    }

    fn make_blocks(&self) -> Vec<sent::Piece> {
        let Piece {
            keys,
            revision,
            records,
        } = &self.piece;
        let catalog = self.catalog.as_deref();
        wire::pieces(keys, *revision, records.iter(), KnownBases::ALL, catalog).collect()
    }
}

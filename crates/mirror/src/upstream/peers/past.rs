//! Takes the events from before a starting mirror's window from another cache.
//!
//! A running cache has them in its window. Of caches that start together, the one with the lowest rank
//! reads a long past from etcd for all. Only a cache of lower rank is asked to, so no ring can form.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use tidemark_history::Revision;
use tidemark_proto::tidemark::v1::shared::Content;
use tidemark_replica::NotProvided;
use tokio::time::timeout;

use super::credential::rank_of;
use super::link::Link;
use super::wire::Kind;
use super::{PeerCaches, wire};
use crate::index::Record;
use crate::upstream::refill::Rank;
use crate::upstream::{Transfer, Upstream};

/// A shorter past costs etcd too little to be worth the wait for another cache.
const LONG_PAST_REVISIONS: i64 = 10_000;
/// For one segment from a window.
const PATIENCE: Duration = Duration::from_secs(2);
/// For each step of a giver that has to fetch it. It outlasts one of etcd's longest passes.
const FETCH_PATIENCE: Duration = Duration::from_secs(4);

/// The connections of one backfill.
#[derive(Default)]
pub struct PastGivers(BTreeMap<Rank, Link>);

/// A cache that should have the events after `floor`, or get them.
#[derive(Clone)]
pub struct PastGiver {
    pub floor: Revision,
    rank: Rank,
    link: Link,
    pub has_to_fetch: bool,
}

impl PeerCaches {
    /// Whether another cache's window had the events after `revision`, when it last said.
    pub fn have_past_after(&self, revision: Revision) -> bool {
        let contacts = self.contacts.lock();
        (contacts.values()).any(|it| it.floor.is_some_and(|floor| floor <= revision))
    }
}

impl PastGivers {
    /// Whom to ask for the newest of the events after `wanted` and up to `through`, if not the origin.
    pub fn choose(
        &mut self,
        upstream: &Arc<Upstream>,
        wanted: Revision,
        through: Revision,
    ) -> Option<PastGiver> {
        let own_rank = rank_of(
            &upstream
                .peers
                .offers
                .credential(upstream.peer_port()?)
                .public_key(),
        );
        let contacts = upstream.peers.contacts.lock();
        let floors = contacts
            .iter()
            .filter_map(|(rank, it)| Some((it.floor?, *rank)));
        let (floor, rank, has_to_fetch) = match floors.min().filter(|it| it.0 < through) {
            Some((floor, rank)) => (floor, rank, false),
            None if upstream.proof.latest().revision.0 - wanted.0 > LONG_PAST_REVISIONS => {
                (wanted, *contacts.range(..own_rank).next()?.0, true)
            }
            None => return None,
        };
        let link = match self.0.get(&rank) {
            Some(link) => link.clone(),
            None => Link::new(upstream, &contacts[&rank].offer).ok()?,
        };
        self.0.insert(rank, link.clone());
        Some(PastGiver {
            floor,
            rank,
            link,
            has_to_fetch,
        })
    }
}

impl PastGiver {
    /// Shows `take` the versions of the events after `after` and up to `through`, a block at a time, as
    /// [`crate::change::paired`] reads them. They may be used only if this succeeds. After a failure of
    /// the giver's, it is not chosen for these events again.
    pub async fn read(
        &self,
        upstream: &Arc<Upstream>,
        after: Revision,
        through: Revision,
        mut take: impl FnMut(Vec<Arc<Record>>) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let mut request = self.link.request(upstream.keys(), through);
        request.after = after.0;
        request.fetch_after = if self.has_to_fetch {
            self.floor.min(after).0
        } else {
            0
        };
        let patience = match self.has_to_fetch {
            true => FETCH_PATIENCE,
            false => PATIENCE,
        };
        let transfer = timeout(patience, Transfer::begin(upstream)).await??;
        let mut answer = self.link.call(&transfer, Kind::Changes, request);
        let mut floor = through.max(after + 1);
        while floor > after {
            floor = match timeout(patience, answer.next()).await?? {
                Some(Content::Floor(floor)) => Revision(floor),
                Some(_) => bail!("it sent no floor"),
                None => bail!(NotProvided::Gone(floor)),
            };
        }
        let reading = async {
            while let Some(content) = answer.next().await? {
                let Content::Events(block) = content else {
                    bail!("it sent something else");
                };
                take(wire::read_records(&upstream.catalog(), &block)?)?;
                tokio::task::yield_now().await;
            }
            Ok(transfer.accept(&answer.provenance()?).await?)
        };
        timeout(patience, reading)
            .await
            .context("it takes too long")?
    }

    /// Call when [`PastGiver::read`] has failed for the segment that ends at `through`.
    pub fn note_failure(&self, upstream: &Upstream, failure: &anyhow::Error, through: Revision) {
        let mut contacts = upstream.peers.contacts.lock();
        match (failure.downcast_ref(), contacts.get_mut(&self.rank)) {
            // Its window moves on, so the next attempt leaves it some room.
            (Some(NotProvided::Gone(floor)), Some(contact)) if !self.has_to_fetch => {
                let room = (through.0 - floor.0 + 1).max(0) / 2;
                contact.floor = contact.floor.max(Some(*floor + room));
            }
            _ => {
                tracing::debug!("cannot take older events from another cache: {failure:#}");
                contacts.remove(&self.rank);
            }
        }
    }
}

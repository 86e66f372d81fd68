//! Reads a short range of etcd's events from far before the window, for a caller that has the later ones.
//!
//! A [pass](super::etcd_past) costs the whole distance to the present, however little it gives. So a gap
//! takes as few passes as it can, and the members that it does not need go on writing.

use futures::future::join_all;
use tidemark_history::{KeyRange, Revision};
use tidemark_net::threads::run_pooled;
use tokio::time::sleep;

use super::backfill::{SEGMENT_REVISIONS, read_apart};
use super::etcd_past::{MAX_GAP_DISTANCE, MAX_PASS_BYTES, WATCHES_PER_PASS, pause_after};
use super::source::Source;
use crate::{Event, Mirror, PastReader};

/// What was read of a gap.
pub struct Gap {
    /// The events come after this revision.
    pub floor: Revision,
    /// Oldest first.
    pub events: Vec<Event>,
    /// Whether older ones are missing only because a read has failed, so that another attempt may get them.
    pub has_failed: bool,
}

impl Mirror {
    /// Counts one reader of a gap after `revision`. The versions since then take about `version_bytes` each.
    pub fn gap_reader(&self, revision: Revision, version_bytes: usize) -> PastReader<'_> {
        let longest = MAX_GAP_DISTANCE.min((MAX_PASS_BYTES / version_bytes.max(1)) as i64);
        let distance = self.probed_revision().0 - revision.0;
        self.upstream.etcd_depth.join(revision, distance, longest)
    }

    /// The events of `keys` after `after` and up to `through`, or the newest of them that can be had and
    /// that fit. Call it only for a [`Mirror::gap_reader`] that is granted.
    pub async fn read_gap(
        &self,
        keys: &KeyRange,
        after: Revision,
        through: Revision,
        max_bytes: usize,
    ) -> Gap {
        let (upstream, members) = (&self.upstream, &self.upstream.members);
        let ends = (after.0 + 1..=through.0).rev();
        let ends = Vec::from_iter(ends.step_by(SEGMENT_REVISIONS as usize).map(Revision));
        let (mut floor, mut newest_first, mut has_failed) = (through, Vec::new(), false);
        'rounds: for round in ends.chunks(WATCHES_PER_PASS * members.count()) {
            let start = upstream.proof.latest();
            if floor < through {
                sleep(pause_after(start.revision.0 - floor.0)).await;
            }
            let reading = Vec::from_iter(round.iter().enumerate().map(|(nth, &end)| {
                let source = Source::new(upstream, start, members.in_turn(nth / WATCHES_PER_PASS));
                let after = after.max(end - SEGMENT_REVISIONS);
                run_pooled(read_apart(source, after, end, max_bytes / ends.len()))
            }));
            for past in join_all(reading).await {
                let Ok(past) = past else {
                    has_failed = true;
                    break 'rounds;
                };
                (upstream.metrics.backfilled).inc_by(past.events.len() as u64);
                let own = (past.events.into_iter()).filter(|it| keys.contains(&it.record.key));
                newest_first.extend(own.rev());
                floor = past.floor;
                if past.is_oldest {
                    break 'rounds;
                }
            }
        }
        Gap {
            floor,
            events: newest_first.into_iter().rev().collect(),
            has_failed,
        }
    }
}

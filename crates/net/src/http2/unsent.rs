//! Bounds what a connection's answers hold while its client gives them no room.
//!
//! Streamed reads produce nothing more while they alone hold more than the bound. When all answers
//! together do, those that the client has stopped reading are reset. Beyond twice the bound, further
//! reads are refused.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tokio::time::Instant;

use super::STUCK;
use super::stream::Stream;
use crate::body_source::BodySource;
use crate::tally::{Charge, Tally};

const MAX_BYTES: usize = 64 << 20;
/// How long an answer's own window may stay closed while the connection is beyond the bound.
const CROWDED_STALL: Duration = Duration::from_secs(2);
const REVIEW_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Unsent {
    /// The chunks of streamed reads. Other answers never wait for these, so must not hold them up either.
    on_demand: Tally,
    others: Tally,
    /// What had piled up behind those chunks at the last review.
    bytes_behind: usize,
    /// The streams that wait to produce their next chunk. Some may be gone.
    pub deferred: VecDeque<u32>,
    next_review: Option<Instant>,
}

/// A chunk that could not be sent at once.
pub struct HeldChunk {
    charge: Charge,
    since: Instant,
}

impl Unsent {
    pub fn hold(&self, source: BodySource, bytes: usize) -> Box<HeldChunk> {
        Box::new(HeldChunk {
            charge: match source {
                BodySource::OnDemand => self.on_demand.charge(bytes),
                _ => self.others.charge(bytes),
            },
            since: Instant::now(),
        })
    }

    pub fn is_full(&self) -> bool {
        self.on_demand.bytes() > MAX_BYTES
    }

    fn bytes(&self) -> usize {
        self.on_demand.bytes() + self.others.bytes() + self.bytes_behind
    }

    pub fn is_overfull(&self) -> bool {
        self.bytes() > 2 * MAX_BYTES
    }

    pub fn can_resume(&self) -> bool {
        !self.deferred.is_empty() && !self.is_full()
    }

    /// When [`Unsent::review`] is due, if anything is held.
    pub fn plan_review(&mut self) -> Option<Instant> {
        if self.next_review.is_none() && self.bytes() > 0 {
            self.next_review = Some(Instant::now() + REVIEW_INTERVAL);
        }
        self.next_review
    }

    /// The answers that must end now. The whole connection has had no room since `stuck_since`.
    pub fn review(
        &mut self,
        streams: &BTreeMap<u32, Stream>,
        stuck_since: Option<Instant>,
        stall_limit: Duration,
    ) -> Vec<u32> {
        if (self.next_review.take_if(|due| *due <= Instant::now())).is_none() {
            return Vec::new();
        }
        let now = Instant::now();
        let age = |since: Option<Instant>| since.map_or(Duration::ZERO, |it| now - it);
        let (mut ended, mut unread, mut kept_bytes) = (Vec::new(), Vec::new(), 0);
        self.bytes_behind = 0;
        for (&id, stream) in streams {
            let Some(held) = &stream.held else { continue };
            let (waited, stalled) = (now - held.since, age(stream.stalled_since));
            if stream.source.is_timed() && stalled.max(waited.min(age(stuck_since))) >= stall_limit
            {
                ended.push(id);
                continue;
            }
            let behind = stream.source.bytes_behind() * usize::from(waited >= REVIEW_INTERVAL);
            let bytes = held.charge.bytes() + behind;
            self.bytes_behind += behind;
            kept_bytes += bytes;
            if stalled >= CROWDED_STALL || age(stuck_since) >= STUCK {
                unread.push((held.since, id, bytes));
            }
        }
        unread.sort_unstable();
        for (_, id, bytes) in unread {
            if kept_bytes <= MAX_BYTES {
                break;
            }
            ended.push(id);
            kept_bytes -= bytes;
        }
        ended
    }
}

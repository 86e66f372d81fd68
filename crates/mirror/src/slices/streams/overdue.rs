//! Finds a member that keeps a stream alive, but does not answer its joins. It reads no clock.
//!
//! Only the waits that end in a message without answers count. So a thin link or a busy cache, whose
//! time goes into answers, counts against no member.

use std::time::Duration;

use tidemark_history::Revision;
use tokio::time::Instant;

use crate::timing::{BULK_SILENCE, FEED_SILENCE, MISSED_HEARTBEAT, TRICKLE_FACTOR};

/// The waits of one stream, since it last had no joins out.
#[derive(Default)]
pub struct Overdue {
    heard: Option<Instant>,
    /// Since the latest answer.
    unanswered: Duration,
    /// A revision that joins need, and for how long the member has been short of it.
    behind: (Revision, Duration),
}

impl Overdue {
    /// Notes a message from a member that is at `position`, while the joins need it at `needed`.
    pub fn note(&mut self, now: Instant, has_answers: bool, position: Revision, needed: Revision) {
        let gap = now - self.heard.replace(now).unwrap_or(now);
        // A longer gap is a silence, which others judge, or a pause of this process.
        let waited = gap.min(MISSED_HEARTBEAT);
        if has_answers {
            self.unanswered = Duration::ZERO;
        } else {
            self.unanswered += waited;
            self.behind.1 += waited;
        }
        if position >= self.behind.0 {
            self.behind = (needed, Duration::ZERO);
        }
    }

    pub fn is_unanswered(&self, round_trip: Duration) -> bool {
        self.unanswered > (BULK_SILENCE + round_trip) * TRICKLE_FACTOR
    }

    /// By the same limit as a full cache's feed has.
    pub fn is_behind(&self, round_trip: Duration) -> bool {
        self.behind.1 > (FEED_SILENCE + round_trip) * TRICKLE_FACTOR
    }
}

#[test]
fn a_member_is_overdue_if_it_lags_or_ignores_joins_but_not_while_it_answers() {
    // One message and one revision each second.
    let after = |seconds, has_answers, lag| {
        let (mut overdue, began) = (Overdue::default(), Instant::now());
        for second in 0..=seconds {
            let (now, needed) = (
                began + Duration::from_secs(second),
                Revision(100 + second as i64),
            );
            overdue.note(now, has_answers, needed - lag, needed);
        }
        (
            overdue.is_behind(Duration::ZERO),
            overdue.is_unanswered(Duration::ZERO),
        )
    };
    assert_eq!(after(2, false, 10), (true, false));
    assert_eq!(after(6, false, 1), (false, true));
    assert_eq!(after(60, true, 10), (false, false));
}

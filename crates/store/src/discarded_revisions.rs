//! Takes the history that the operator has kept past the revisions of those that were discarded.
//!
//! Clients may hold such revisions. If the kept history had issued them too, those clients would resume
//! across the two. If it were still below them, they would see the revision go back. So it skips them
//! and compacts all before, and every client is told "too old".

use std::convert::Infallible;
use std::time::Duration;

use tidemark_consensus::Phase;
use tidemark_history::Revision;
use tidemark_mvcc::Command;
use tokio::time::sleep;

use crate::member::Member;
use crate::wrong_state::SKIPPED_REVISIONS;

const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// One skip is enough, so followers leave it to the leader for this long.
const LEADERS_TURN: Duration = Duration::from_secs(2);

impl Member {
    /// The last revision of a discarded history, while a watch could still resume from that.
    pub fn revision_to_skip(&self) -> Option<Revision> {
        let issued = Revision(self.status.borrow().issued_elsewhere);
        (issued.0 > 0 && self.published.state().view.compacted <= issued + 1).then_some(issued)
    }
}

pub(crate) async fn skip(member: &Member) -> Infallible {
    let mut status = member.status.clone();
    loop {
        let is_serving = status.borrow_and_update().phase == Phase::Serving;
        if !is_serving || member.revision_to_skip().is_none() {
            status.changed().await.expect("the member holds the sender");
            continue;
        }
        if member.leading_term().is_none() {
            sleep(LEADERS_TURN).await;
        }
        // After the barrier, this member knows of any skip that another has made.
        if member.node.read_barrier().await.is_ok()
            && let Some(issued) = member.revision_to_skip()
        {
            // Another history may have skipped for this same number. As for a new history, only time
            // puts the later skip above the earlier.
            let now = Revision(member.node.clock() as i64);
            let own = member.published.state().view.revision();
            let target = issued.max(own).max(now) + SKIPPED_REVISIONS;
            if let Ok(Ok(_)) = member.propose(Command::Raise(target)).await {
                tracing::warn!(
                    "skipped the revisions of a discarded history; all clients list again"
                );
            }
        }
        sleep(RETRY_PAUSE).await;
    }
}

//! Begins a timeline when a member is in none.
//!
//! A leader begins one by itself. But a member that starts on the data of 0.5.0, under a leader that
//! was there before, does not know the one that it is in.

use std::convert::Infallible;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tidemark_mvcc::Command;
use tokio::time::sleep;

use crate::member::Member;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) async fn keep_named(member: &Member, seed: u64) -> Infallible {
    // The service draws other ids from the plain seed and from its complement.
    let mut random = SmallRng::seed_from_u64(seed.rotate_left(32));
    loop {
        sleep(CHECK_INTERVAL).await;
        let is_unnamed = || {
            let state = member.published.state();
            state.timelines.id_at(state.view.revision()) == 0
        };
        if is_unnamed() && member.barrier().await.is_ok() && is_unnamed() {
            // A failed attempt may be in a log, so each has an id of its own.
            let id = random.random_range(1..=u64::MAX);
            _ = member.propose(Command::BeginTimeline(id)).await;
        }
    }
}

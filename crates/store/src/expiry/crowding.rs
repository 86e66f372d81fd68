//! Notices when slow commits keep renewals waiting that the store has not even read.
//!
//! A server takes only a few thousand renewals at a time, so each slow commit renews only that many
//! leases. The probe needs no such place, and passes those that wait.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

use super::TICK;

/// Two thirds of what one client may have under way at a server.
const CROWD: usize = 2000;
/// A renewal keeps its place for about two commits, and they come in lumps.
const COMMITS_LOOKED_BACK: u32 = 3;

#[derive(Default)]
pub(super) struct Crowding {
    /// How long the latest successful probe took.
    pub commit_time: Duration,
    /// How many leases each recent tick has found renewed.
    recent: VecDeque<(Instant, usize)>,
}

impl Crowding {
    /// Notes a tick's renewals, and says whether others may be waiting behind them.
    pub fn note(&mut self, now: Instant, renewed: usize) -> bool {
        self.recent.push_back((now, renewed));
        let span = self.commit_time * COMMITS_LOOKED_BACK;
        self.recent.retain(|&(at, _)| now - at <= span);
        self.commit_time > TICK && self.recent.iter().map(|it| it.1).sum::<usize>() >= CROWD
    }
}

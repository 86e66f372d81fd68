//! What every loop that tries one member after another needs: a timeout, and a log.

use std::pin::pin;
use std::time::Duration;

use anyhow::bail;
use tidemark_net::Arrivals;
use tokio::time::{Instant, timeout_at};

use crate::timing::{MAX_SILENCE, TIMER_SLACK, TRICKLE_FACTOR};

/// A few failures in a row are normal while a member restarts or a leader is elected.
const QUIET_FAILURES: u32 = 4;
/// A wait is checked this often, so that a longer gap shows that the process was not running.
const CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// How long to wait for a member before trying the next. It doubles with each member given up on,
/// so that something slow everywhere, such as a huge revision on a thin link, still gets through.
#[derive(Clone, Debug)]
pub struct Patience {
    /// How long the member may send nothing.
    pub silence: Duration,
    /// One answer whose bytes keep arriving may take this many times as long.
    trickle_factor: u32,
    /// Those of the connection that was made with it.
    pub arrivals: Arrivals,
    wait: Option<Wait>,
}

#[derive(Clone, Copy, Debug)]
struct Wait {
    since: Instant,
    checked: Instant,
    /// For how much of it this process did not run. That is not the member's doing.
    own_delay: Duration,
}

pub fn doubled(silence: Duration) -> Duration {
    (silence * 2).min(MAX_SILENCE)
}

impl Patience {
    pub fn new(silence: Duration) -> Self {
        Self {
            silence,
            trickle_factor: TRICKLE_FACTOR,
            arrivals: Arrivals::default(),
            wait: None,
        }
    }

    /// Begins anew, for the same connection.
    pub fn reset(&mut self, silence: Duration) {
        (self.silence, self.trickle_factor) = (silence, TRICKLE_FACTOR);
    }

    /// Keeps what a clone has learned.
    pub fn grow_to(&mut self, other: &Self) {
        self.silence = self.silence.max(other.silence);
        self.trickle_factor = self.trickle_factor.max(other.trickle_factor);
    }

    /// Fails if a member that has owed an answer `since` then is to be given up on. Otherwise it
    /// says when to check again.
    pub fn check(&mut self, since: Instant) -> anyhow::Result<Instant> {
        let now = Instant::now();
        self.wait.take_if(|wait| wait.since != since);
        let wait = self.wait.get_or_insert(Wait {
            since,
            checked: since,
            own_delay: Duration::ZERO,
        });
        let gap = now - std::mem::replace(&mut wait.checked, now);
        wait.own_delay += gap.saturating_sub(CHECK_INTERVAL + TIMER_SLACK);
        let silent_at = self.arrivals.latest(since) + wait.own_delay + self.silence;
        let late_at = since + wait.own_delay + self.silence * self.trickle_factor;
        if now >= silent_at {
            self.silence = doubled(self.silence);
            bail!("no answer");
        } else if now >= late_at {
            self.trickle_factor = self.trickle_factor.saturating_mul(2);
            bail!("its answer arrives too slowly");
        }
        Ok(silent_at.min(late_at).min(now + CHECK_INTERVAL))
    }

    pub async fn wait<T, E: Into<anyhow::Error>>(
        &mut self,
        answer: impl Future<Output = Result<T, E>>,
    ) -> anyhow::Result<T> {
        let (mut answer, since) = (pin!(answer), Instant::now());
        let mut until = since + self.silence.min(CHECK_INTERVAL);
        loop {
            match timeout_at(until, &mut answer).await {
                Ok(answer) => return answer.map_err(Into::into),
                Err(_) => until = self.check(since)?,
            }
        }
    }
}

/// Counts failures in a row. A run of them is a warning each time its length doubles.
#[derive(Default)]
pub struct Failures(u32);

impl Failures {
    /// `task` completes the sentence "cannot ...".
    pub fn note(&mut self, task: &str, member: &str, failure: &anyhow::Error) {
        self.0 = self.0.saturating_add(1);
        if self.0 >= QUIET_FAILURES && self.0.is_power_of_two() {
            let cause = failure.root_cause();
            tracing::warn!(member, attempts = self.0, "cannot {task}: {cause}");
        } else {
            tracing::debug!(member, "cannot {task}: {failure:#}");
        }
    }

    pub fn count(&self) -> u32 {
        self.0
    }

    pub fn reset(&mut self) {
        self.0 = 0;
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    /// For how many seconds an answer is awaited, of which so many bytes arrive ten times a second.
    async fn waited(patience: &mut Patience, piece_bytes: usize) -> u64 {
        let (mut sender, receiver) = tokio::io::duplex(4096);
        let mut receiver = patience.arrivals.observe(Box::new(receiver));
        tokio::spawn(async move {
            while sender.write_all(&vec![0; piece_bytes]).await.is_ok() {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        });
        let (began, mut answer) = (Instant::now(), vec![0; 1 << 20]);
        assert!(
            patience
                .wait(receiver.read_exact(&mut answer))
                .await
                .is_err()
        );
        began.elapsed().as_secs()
    }

    #[tokio::test(start_paused = true)]
    async fn time_in_which_this_process_did_not_run_counts_against_no_member() {
        let (mut patience, since) = (Patience::new(Duration::from_secs(1)), Instant::now());
        tokio::time::advance(Duration::from_secs(9)).await;
        while let Ok(next) = patience.check(since) {
            tokio::time::sleep_until(next).await;
        }
        assert_eq!(since.elapsed().as_millis(), 9940);
    }

    #[tokio::test(start_paused = true)]
    async fn an_answer_that_trickles_gets_longer_each_time_and_pings_count_as_silence() {
        let mut patience = Patience::new(Duration::from_secs(1));
        assert_eq!(waited(&mut patience, 1400).await, 5);
        assert_eq!(waited(&mut patience, 1400).await, 10);
        assert_eq!(waited(&mut patience, 17).await, 1);
        assert_eq!(waited(&mut patience, 17).await, 2);
    }
}

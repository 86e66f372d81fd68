//! What every loop that tries one member after another needs: a timeout, and a log.

use std::time::Duration;

use anyhow::Context;

use crate::timing::MAX_SILENCE;

/// A few failures in a row are normal while a member restarts or a leader is elected.
const QUIET_FAILURES: u32 = 4;

/// How long to wait for a member before trying the next. It doubles with each member given up on,
/// so that something slow everywhere, such as a huge revision on a thin link, still gets through.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Patience(pub Duration);

impl Patience {
    pub fn doubled(self) -> Self {
        Self((self.0 * 2).min(MAX_SILENCE))
    }

    /// Fails if a member that has been silent for this long is to be given up on.
    pub fn check(&mut self, silence: Duration) -> anyhow::Result<()> {
        if silence > self.0 {
            *self = self.doubled();
            anyhow::bail!("no answer");
        }
        Ok(())
    }

    pub async fn wait<T, E: Into<anyhow::Error>>(
        &mut self,
        answer: impl Future<Output = Result<T, E>>,
    ) -> anyhow::Result<T> {
        let answer = tokio::time::timeout(self.0, answer).await;
        answer
            .inspect_err(|_| *self = self.doubled())
            .context("no answer")?
            .map_err(Into::into)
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

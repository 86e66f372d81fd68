//! Everything that the cache asks of the servers behind it, over etcd v3.

mod backfill;
mod feed;
mod intake;
mod members;
mod refill;
mod version;
mod watch;

pub use backfill::{Past, backfill};
pub use feed::{Batch, Compacted};
pub use intake::intake;
pub use members::Members;
pub use refill::{Copy, refill};

use std::time::Duration;

use anyhow::{Context, ensure};
use tidemark_history::{HistoryId, Revision};
use tidemark_proto::etcdserverpb::ResponseHeader;

/// Between a failure and the next attempt, so that dead members are not dialled in a tight loop.
const RETRY_PAUSE: Duration = Duration::from_millis(25);

/// How long to wait for a member before trying the next. It doubles with each member given up on,
/// so that something slow everywhere, such as a huge revision on a thin link, still gets through.
#[derive(Clone, Copy)]
struct Patience(Duration);

impl Patience {
    fn doubled(self) -> Self {
        Self((self.0 * 2).min(Duration::from_secs(30)))
    }

    async fn wait<T, E: Into<anyhow::Error>>(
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

/// The revision in a response's header, if it comes from the history that is being followed.
fn revision_in(header: Option<&ResponseHeader>, identity: HistoryId) -> anyhow::Result<Revision> {
    let header = header.context("a response has no header")?;
    ensure!(
        header.cluster_id == identity.0,
        "it holds another history, {:x}",
        header.cluster_id
    );
    Ok(Revision(header.revision))
}

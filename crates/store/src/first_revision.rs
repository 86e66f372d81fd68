//! The revision at which a new cluster starts.

use bytes::Bytes;
use tidemark_history::Revision;
use tidemark_mvcc::Command;

use crate::operator::{HIGHEST_START, revision_from_clock};

/// Where the counter of a new cluster starts.
///
/// A new cluster may replace one whose clients still hold its revisions. If it counted from 1, it
/// would soon issue those revisions again, and a client that resumed would mix the two histories.
/// So it starts as a restored one does: at the time in microseconds, with all below compacted.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct FirstRevision {
    /// A new cluster starts just above this revision, and 1 counts as etcd does. A lone store that restarts adds it to the clock [default: microseconds since 1970]
    // It gives revisions that a test can name. It is off because a fixed start lets clients of an
    // earlier cluster mix two histories. Turn it on for tests, or for a lone store whose revision is
    // ahead of a clock that is right. See journal/new-history.md and journal/lone-restarts.md.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(i64).range(1..=HIGHEST_START.0))]
    pub first_revision: Option<i64>,
}

impl FirstRevision {
    /// The value for [`tidemark_consensus::Config::first_command`].
    pub fn command(self) -> anyhow::Result<Option<Bytes>> {
        let revision = match self.first_revision {
            // An empty store is at revision 1 already, with nothing compacted.
            Some(1) => return Ok(None),
            // The empty state takes the revision below the target, and that must be a new one too.
            Some(revision) => Revision(revision + 1),
            None => revision_from_clock()?,
        };
        Ok(Some(Command::Raise(revision).encode()))
    }
}

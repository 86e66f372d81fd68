//! `tidemark restore`: founds a new cluster from a backup.

use std::fs::File;
use std::path::PathBuf;

use anyhow::{Context, anyhow};
use tidemark_history::Revision;
use tidemark_mvcc::Machine;

use crate::operator::raise;
use crate::process::MemberOptions;
use crate::{NewHistory, backup};

/// The flags of `tidemark restore`.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// The file that `tidemark backup` wrote
    backup: PathBuf,
    #[command(flatten)]
    founder: Founder,
}

/// The one member that a new cluster starts from. The others start empty, and copy from it.
#[derive(Clone, Debug, clap::Args)]
#[command(about = None, long_about = None)]
#[command(mut_arg("members", |members| members.required(true).help("Every member of the new cluster, this one included")))]
pub struct Founder {
    #[command(flatten)]
    member: MemberOptions,
    #[command(flatten)]
    history: NewHistory,
}

/// What was left in the founder's data directory.
#[derive(Clone, Copy, Debug)]
pub struct Restored {
    /// How many keys there are.
    pub keys: usize,
    /// The revision that they were copied at.
    pub source_revision: i64,
    /// The new history's identity.
    pub history: u64,
    /// The new history's first revision.
    pub revision: i64,
}

/// Fills one member's empty data directory from a backup.
pub async fn run(options: Options) -> anyhow::Result<Restored> {
    options.founder.check()?;
    let read = || backup::read(File::open(&options.backup)?);
    let machine =
        read().with_context(|| format!("cannot use the backup {}", options.backup.display()))?;
    let reached = machine.state().view.revision();
    options.founder.found(machine, reached).await
}

impl Founder {
    /// Refuses bad flags before the slow work of getting the data.
    pub fn check(&self) -> anyhow::Result<()> {
        self.member.config(None).map(drop)
    }

    /// Writes `machine` as the start of a new history. That starts above `reached`, the highest
    /// revision that the data's source is known to have issued.
    pub async fn found(&self, mut machine: Machine, reached: Revision) -> anyhow::Result<Restored> {
        let config = self.member.config(None)?;
        let source_revision = machine.state().view.revision();
        let revision = self.history.revision()?;
        machine.apply(
            raise(reached, revision).map_err(|reason| anyhow!(reason))?,
            0,
        )?;

        let state = machine.state();
        let keys = state.view.head.records().len();
        let history = tidemark_consensus::found(&config, &self.member.open_disk()?, state.chunks())
            .await
            .with_context(|| format!("cannot restore into {}", self.member.data_dir.display()))?;
        Ok(Restored {
            keys,
            source_revision: source_revision.0,
            history,
            revision: revision.0,
        })
    }
}

//! `tidemark restore`: founds a new cluster, or a lone store, from a backup.

use std::fs::File;
use std::path::PathBuf;

use anyhow::{Context, anyhow};
use tidemark_consensus::{Config, Directory};
use tidemark_history::Revision;
use tidemark_mvcc::Machine;

use crate::operator::raise;
use crate::process::{DEFAULT_LISTEN, MemberOptions};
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
#[command(mut_arg("members", |members| members.help("Every member of the new cluster, this one included [default: make a lone store]")))]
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
    is_lone: bool,
}

impl Restored {
    /// What the operator does next.
    pub fn next_step(&self) -> &'static str {
        match self.is_lone {
            true => "Now start it. It is a lone store, which no other member can join.",
            false => {
                "Now start this member, and every other with an empty data directory. Then run `tidemark found --from-disk --endpoints URL` with this member's URL."
            }
        }
    }
}

/// Fills one member's empty data directory from a backup.
pub async fn run(options: Options) -> anyhow::Result<Restored> {
    let founding = options.founder.begin().await?;
    let read = || backup::read(File::open(&options.backup)?);
    let machine =
        read().with_context(|| format!("cannot use the backup {}", options.backup.display()))?;
    let reached = machine.state().view.revision();
    founding.finish(machine, reached, async |_| Ok(())).await
}

/// A data directory that is locked, and marked so that no member takes it for an empty one.
pub struct Founding {
    founder: Founder,
    config: Config,
    disk: Directory,
}

impl Founder {
    /// Claims the directory. Call it before the slow work of getting the data, which may fail.
    pub async fn begin(self) -> anyhow::Result<Founding> {
        // A lone store takes its URL from its flags at each start, whatever its disk says.
        let config = self.member.config(format!("http://{DEFAULT_LISTEN}"))?;
        let disk = self.member.open_disk()?;
        let begun = tidemark_consensus::begin_founding(&disk).await;
        begun.with_context(|| self.failure())?;
        Ok(Founding {
            founder: self,
            config,
            disk,
        })
    }

    fn failure(&self) -> String {
        format!("cannot restore into {}", self.member.data_dir.display())
    }
}

impl Founding {
    /// The URLs of the new members.
    pub fn urls(&self) -> Vec<&str> {
        self.config.members.values().map(String::as_str).collect()
    }

    /// Writes `machine` as the start of a new history. That starts above `reached`, the highest
    /// revision that the data's source is known to have issued.
    ///
    /// `last_check` gets the new revision once the data is on the disk, and can still call it off.
    pub async fn finish(
        self,
        mut machine: Machine,
        reached: Revision,
        last_check: impl AsyncFnOnce(Revision) -> anyhow::Result<()>,
    ) -> anyhow::Result<Restored> {
        let source_revision = machine.state().view.revision();
        let revision = self.founder.history.revision()?;
        machine.apply(
            raise(reached, revision).map_err(|reason| anyhow!(reason))?,
            0,
        )?;

        let state = machine.state();
        let (chunks, last_check) = (state.clone().chunks(), last_check(revision));
        let history = tidemark_consensus::found_after(&self.config, &self.disk, chunks, last_check)
            .await
            .with_context(|| self.founder.failure())?;
        Ok(Restored {
            keys: state.view.head.records().len(),
            source_revision: source_revision.0,
            history,
            is_lone: self.config.members.len() == 1,
            revision: state.view.revision().0,
        })
    }
}

//! `tidemark restore`: founds a new cluster from a backup.

use std::fs::File;
use std::path::PathBuf;

use anyhow::{Context, anyhow};

use crate::operator::raise;
use crate::process::Seat;
use crate::{NewHistory, backup};

/// The flags of `tidemark restore`.
#[derive(Clone, Debug, clap::Args)]
#[command(mut_arg("members", |members| members.required(true).help("Every member of the new cluster, this one included")))]
pub struct Options {
    /// The file that `tidemark backup` wrote
    backup: PathBuf,
    #[command(flatten)]
    seat: Seat,
    #[command(flatten)]
    history: NewHistory,
}

/// What a restore left in the data directory.
#[derive(Clone, Copy, Debug)]
pub struct Restored {
    /// How many keys the backup held.
    pub keys: usize,
    /// The revision that it was taken at.
    pub backup_revision: i64,
    /// The new history's identity.
    pub history: u64,
    /// The new history's first revision.
    pub revision: i64,
}

/// Fills one member's empty data directory. The other members start empty, and copy from it.
pub async fn run(options: Options) -> anyhow::Result<Restored> {
    let config = options.seat.config(None)?;
    let read = || backup::read(File::open(&options.backup)?);
    let mut machine =
        read().with_context(|| format!("cannot use the backup {}", options.backup.display()))?;
    let backup_revision = machine.state().view.revision();
    let revision = options.history.revision()?;
    machine.apply(
        raise(backup_revision, revision).map_err(|reason| anyhow!(reason))?,
        0,
    )?;

    let state = machine.state();
    let keys = state.view.head.records().len();
    let history = tidemark_consensus::found(
        &config,
        &options.seat.open_disk()?,
        Box::new(state.chunks()),
    )
    .await
    .with_context(|| format!("cannot restore into {}", options.seat.data_dir.display()))?;
    Ok(Restored {
        keys,
        backup_revision: backup_revision.0,
        history,
        revision: revision.0,
    })
}

//! `tidemark accept-restore`: ends the caches' refusal of revisions after a restore of etcd.

use std::io::{Write, stdout};
use std::time::Duration;

use anyhow::Context;
use tokio::time::timeout;

use super::remote::EtcdArgs;

/// Longer than etcd takes to give up on a write for lack of a leader.
const PATIENCE: Duration = Duration::from_secs(15);

#[derive(clap::Args)]
pub struct AcceptRestore {
    #[command(flatten)]
    etcd: EtcdArgs,
}

pub async fn accept_restore(options: AcceptRestore) -> anyhow::Result<()> {
    let etcd = options.etcd.connect().await?;
    let accepting = timeout(PATIENCE, etcd.accept_restore()).await;
    let revision = accepting.context("etcd does not answer; it is safe to run this again")??;
    Ok(writeln!(
        stdout(),
        "accepted etcd as it is at revision {revision}; its caches serve watches and pages again within a second or two"
    )?)
}

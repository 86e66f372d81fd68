//! `tidemark accept-restore`: ends the caches' refusal of revisions after a restore of etcd, or after
//! a resource has returned from another etcd.

use std::io::{Write, stdout};
use std::time::Duration;

use anyhow::{Context, ensure};
use tokio::time::timeout;
use tonic::Code;

use super::remote::{EtcdArgs, Remote};
use super::returned::Returns;

/// Longer than etcd takes to give up on a write for lack of a leader.
const PATIENCE: Duration = Duration::from_secs(15);

#[derive(clap::Args)]
pub struct AcceptRestore {
    /// Accept only that this resource, such as `leases.coordination.k8s.io`, is back from another etcd
    #[arg(long, value_name = "NAME")]
    resource: Option<String>,
    /// kube-apiserver's flag of that name, under which the caches note such resources
    #[arg(long, value_name = "PREFIX", default_value = "/registry")]
    etcd_prefix: String,
    #[command(flatten)]
    etcd: EtcdArgs,
}

pub async fn accept_restore(options: AcceptRestore) -> anyhow::Result<()> {
    let (etcd, prefix) = (options.etcd.connect().await?, &options.etcd_prefix);
    if options.resource.is_none()
        && let Some(count) = etcd.rewrite_reused_keys().await?
    {
        writeln!(
            stdout(),
            "gave {count} keys new revisions, since a lost history may have had theirs"
        )?;
    }
    let accepting = async {
        match &options.resource {
            Some(resource) => accept_one(&etcd, prefix, resource).await,
            None => accept_all(&etcd, prefix).await,
        }
    };
    let outcome = timeout(PATIENCE, accepting).await;
    outcome.context("etcd does not answer; it is safe to run this again")?
}

async fn accept_one(etcd: &Remote, prefix: &str, resource: &str) -> anyhow::Result<()> {
    let returns = Returns::new(etcd, prefix);
    let marked = returns
        .marked()
        .await
        .context("cannot read the caches' keys")?;
    ensure!(
        marked.iter().any(|it| it == resource),
        "{resource} does not wait under --etcd-prefix {prefix}; the resources that were seen in another etcd are {marked:?}"
    );
    returns.accept(resource, true).await?;
    report_return(resource)
}

async fn accept_all(etcd: &Remote, prefix: &str) -> anyhow::Result<()> {
    let revision = etcd.accept_restore().await?;
    writeln!(
        stdout(),
        "accepted etcd as it is at revision {revision}; its caches serve watches and pages again within a second or two"
    )?;
    let returns = Returns::new(etcd, prefix);
    let marked = match returns.marked().await {
        // A restore takes only the right to its one key.
        Err(refusal) if refusal.code() == Code::PermissionDenied => return Ok(()),
        marked => marked.context("cannot read the caches' keys")?,
    };
    for resource in marked {
        if returns.accept(&resource, false).await? {
            report_return(&resource)?;
        }
    }
    Ok(())
}

fn report_return(resource: &str) -> anyhow::Result<()> {
    let news = "is back from another etcd; its clients list once more, and can then watch";
    Ok(writeln!(stdout(), "accepted that {resource} {news}")?)
}

//! `tidemark up`: a whole cluster on loopback, each node in its own process.

mod demo;
mod layout;
mod process;

use std::convert::Infallible;
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use futures::future::join_all;
use tidemark_net::Security;
use tidemark_proto::tidemark::v1::order_request::Order;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use self::process::Node;
use crate::endpoints::{Cluster, fetch};
use crate::logging::Logging;
use crate::manifest::{self, Manifest};
use crate::order;

const READY_POLL: Duration = Duration::from_millis(20);
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Options {
    /// Where the stores' data, the logs, cluster.json and the kubeconfig go
    #[arg(long, value_name = "DIR", default_value = manifest::DEFAULT_DATA_DIR)]
    data_dir: PathBuf,
    /// Stores listen from this port, caches from 20 above it (HTTP) and 40 above it (etcd), edges from 60 above it
    #[arg(long, value_name = "PORT", default_value_t = 7400, value_parser = clap::value_parser!(u16).range(1..=65436))]
    base_port: u16,
    /// Members of the store: 1, 3 or 5
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..=7))]
    stores: u16,
    /// Caches in front of them
    #[arg(long, value_name = "N", default_value_t = 2, value_parser = clap::value_parser!(u16).range(0..=20))]
    caches: u16,
    /// Edges beside them, which hold only what their clients read and pass wide reads on to the caches
    #[arg(long, value_name = "N", default_value_t = 0, value_parser = clap::value_parser!(u16).range(0..=40))]
    edges: u16,
    /// Issue certificates and require them on every port
    #[arg(long)]
    tls: bool,
    /// Load a small fleet and keep changing it
    #[arg(long)]
    demo: bool,
    #[command(flatten)]
    first_revision: tidemark_store::FirstRevision,
    /// An argument to pass on to every store; may be repeated
    #[arg(long, value_name = "ARG", allow_hyphen_values = true)]
    store_arg: Vec<String>,
    /// An argument to pass on to every cache and edge, such as --cache-arg=--window-age=10s; may be repeated
    #[arg(long, value_name = "ARG", allow_hyphen_values = true)]
    cache_arg: Vec<String>,
}

pub async fn run(
    mut options: Options,
    logging: &Logging,
    shutdown: CancellationToken,
) -> anyhow::Result<()> {
    ensure!(
        options.edges == 0 || options.caches > 0,
        "--edges needs --caches of at least 1, to pass wide reads on to"
    );
    let directory = &options.data_dir;
    fs::create_dir_all(directory.join("logs"))
        .with_context(|| format!("cannot create {}", directory.display()))?;
    options.data_dir = std::path::absolute(directory)?;
    let lock = File::create(options.data_dir.join("up.lock"))?;
    lock.try_lock().with_context(|| {
        format!(
            "another `tidemark up` is using {}",
            options.data_dir.display()
        )
    })?;
    let manifest_path = options.data_dir.join(manifest::FILE_NAME);
    withdraw(&manifest_path)?;
    let limits = options.data_dir.join(manifest::LIMITS_FILE_NAME);
    if !limits.exists() {
        publish(&limits, include_str!("../../../../deploy/limits.toml"))?;
    }

    let mut nodes = Nodes::default();
    let running = async {
        let mut manifest = layout::plan(&options, logging)?;
        pin_store_count(&options, &manifest)?;
        nodes.start(&mut manifest)?;
        let cluster = Cluster {
            endpoints: manifest.endpoints(),
            caches: Vec::new(),
            security: manifest.security().load()?,
        };
        tokio::select! {
            ready = nodes.wait_until_ready(&cluster.security) => ready?,
            never = nodes.found(&cluster.security) => match never {},
        }
        let fleet = if options.demo {
            Some(demo::Fleet::load(&cluster).await?)
        } else {
            None
        };
        publish(
            &options.data_dir.join("kubeconfig"),
            &crate::kubeconfig::of_administrator(&manifest),
        )?;
        publish(&manifest_path, &serde_json::to_string_pretty(&manifest)?)?;
        // The cluster keeps running even if nobody reads this.
        let _ = std::io::stdout().write_all(announcement(&options, &manifest).as_bytes());
        match fleet {
            Some(fleet) => fleet.keep_changing(&cluster).await,
            None => std::future::pending().await,
        }
    };
    let outcome = shutdown
        .run_until_cancelled(running)
        .await
        .unwrap_or(anyhow::Ok(()));
    nodes.stop().await;
    outcome.and(withdraw(&manifest_path))
}

#[derive(Default)]
struct Nodes {
    stores: Vec<Node>,
    caches: Vec<Node>,
}

impl Nodes {
    fn start(&mut self, manifest: &mut Manifest) -> anyhow::Result<()> {
        for store in &mut manifest.stores {
            self.stores
                .push(Node::start(&mut store.process, &store.endpoint)?);
        }
        for cache in &mut manifest.caches {
            self.caches
                .push(Node::start(&mut cache.process, &cache.http)?);
        }
        Ok(())
    }

    /// Every member's disk is in this one directory, so no store can have gone on without them. Each
    /// refuses an order that does not fit its disk.
    async fn found(&self, security: &Security) -> Infallible {
        let found = async |store: &Node| {
            order::listening(security, &store.url).await;
            for order in [Order::Found, Order::FoundFromDisk] {
                drop(order::give(order, security, &store.url).await);
            }
        };
        join_all(self.stores.iter().map(found)).await;
        std::future::pending().await
    }

    /// Has no deadline, since a large store may take long to load, but says what it waits for.
    async fn wait_until_ready(&self, security: &Security) -> anyhow::Result<()> {
        let all = || self.stores.iter().chain(&self.caches);
        let mut next_complaint = Instant::now() + COMPLAINT_INTERVAL;
        for node in all() {
            loop {
                if let Some(dead) = all().find(|node| node.has_exited()) {
                    bail!("{} did not start:\n{}", dead.name, dead.last_words());
                }
                let reason = match fetch(security, &node.url, "/readyz").await {
                    Ok((status, _)) if status.is_success() => break,
                    Ok((_, reason)) => reason,
                    Err(error) => format!("{error:#}"),
                };
                if Instant::now() >= next_complaint {
                    tracing::warn!(node = node.name, reason, "still waiting");
                    next_complaint += COMPLAINT_INTERVAL;
                }
                tokio::time::sleep(READY_POLL).await;
            }
        }
        Ok(())
    }

    /// Caches go first, so that they can still bookmark their watchers.
    async fn stop(self) {
        for tier in [self.caches, self.stores] {
            join_all(tier.into_iter().map(Node::stop)).await;
        }
    }
}

/// The members are part of the data, so with any other number the cluster would never form.
fn pin_store_count(options: &Options, manifest: &Manifest) -> anyhow::Result<()> {
    let (path, wanted) = (
        options.data_dir.join("store-count"),
        options.stores.to_string(),
    );
    let has_data = manifest.stores.iter().any(|store| store.data_dir.exists());
    match fs::read_to_string(&path) {
        Ok(founded) if has_data && founded != wanted => bail!(
            "{} holds a cluster of {founded}: give --stores {founded}, or another --data-dir",
            options.data_dir.display()
        ),
        _ => publish(&path, &wanted),
    }
}

fn publish(path: &Path, contents: &str) -> anyhow::Result<()> {
    let temporary = path.with_added_extension("new");
    let written = fs::write(&temporary, contents).and_then(|()| fs::rename(&temporary, path));
    written.with_context(|| format!("cannot write {}", path.display()))
}

/// Scripts take the file's presence to mean that the cluster serves, and signal the pids in it.
fn withdraw(manifest: &Path) -> anyhow::Result<()> {
    if manifest.exists() {
        fs::remove_file(manifest)?;
    }
    Ok(())
}

fn announcement(options: &Options, manifest: &Manifest) -> String {
    let mut lines = vec!["Tidemark is up. Ctrl-C stops it.\n".to_owned()];
    lines.extend(
        manifest
            .stores
            .iter()
            .map(|store| format!("  {}  {}", store.process.name, store.endpoint)),
    );
    lines.extend(manifest.caches.iter().map(|cache| {
        let etcd = cache.etcd.as_ref().map(|url| format!("  (etcd: {url})"));
        let (name, http) = (&cache.process.name, &cache.http);
        format!("  {name}  {http}{}", etcd.unwrap_or_default())
    }));
    lines.push(format!(
        "\nLogs, cluster.json and the kubeconfig are in {}.",
        options.data_dir.display()
    ));
    if options.demo {
        lines.push(demo::suggestions(&options.data_dir, manifest));
    }
    lines.join("\n") + "\n"
}

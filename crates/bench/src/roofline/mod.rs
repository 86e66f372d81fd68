//! `tidemark bench roofline`: what each unit of serving costs a cache, beside the least that it can
//! cost on this machine. `journal/roofline.md` explains the units.

pub mod floor;
mod load;

use std::path::Path;
use std::process::Stdio;

use anyhow::{Context, Result};
use tidemark_proto::etcdserverpb::PutRequest;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdout, Command};
use tokio_util::sync::CancellationToken;

use crate::certificates::Authority;
use crate::cluster::{Cluster, Credentials, read_json};
use crate::coordinator::OwnCluster;
use crate::dial::{Dialer, Target};
use crate::objects::{Catalog, Collection, Filter, Object, Placement, node_name};
use crate::reader::selection_path;
use crate::workload::{self, Kind};
use crate::writer::Store;
use crate::{RunOptions, clock};
use load::{CONNECTIONS_PER_NODE, Costs, Subject, WATCHES_PER_CONNECTION};

pub const NAME: &str = "roofline";
/// One cache's third of `nodes`.
const SHARE: f64 = 1.0 / 3.0;
/// Lets a new cache finish starting, and take up new keys.
const START_SECONDS: f64 = 3.0;

struct Cache {
    pid: i32,
    target: Target,
    store: Store,
    /// The collection that every connection watches.
    shared: Collection,
    writes: u32,
}

impl Subject for Cache {
    fn pid(&self) -> i32 {
        self.pid
    }

    fn target(&self) -> &Target {
        &self.target
    }

    async fn change_shared_collection(&mut self) -> Result<()> {
        let key = self.shared.keys.start + self.writes;
        self.writes += 1;
        let object = Object::new(&self.shared, 1, key, Placement::default(), 0);
        let put = &PutRequest {
            key: self.shared.storage_key(key).into(),
            value: object.encode(self.shared.stored).into(),
            ..Default::default()
        };
        let written = (self.store).insist(|mut kv| async move { kv.put(put.clone()).await });
        written.await.map(drop)
    }

    async fn send_bookmarks(&mut self) -> Result<()> {
        Ok(())
    }
}

struct Floor {
    process: Child,
    answers: Lines<BufReader<ChildStdout>>,
    target: Target,
    event_bytes: usize,
}

impl Floor {
    /// It takes the cache's own keys, which lie beside the authority's.
    async fn start(ca: &Path, cache: &str, event_bytes: usize) -> Result<Self> {
        let mut process = Command::new(std::env::current_exe()?)
            .args(["bench", "floor"])
            .arg(ca)
            .args(["crt", "key"].map(|ending| ca.with_file_name(format!("{cache}.{ending}"))))
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .kill_on_drop(true)
            .spawn()?;
        let mut answers = BufReader::new(process.stdout.take().expect("it is piped")).lines();
        let address = answers.next_line().await?.context("the floor died")?;
        Ok(Self {
            process,
            answers,
            target: Target::resolve(&format!("https://{address}")).await?,
            event_bytes,
        })
    }

    async fn tell(&mut self, command: floor::Command) -> Result<()> {
        let line = serde_json::to_string(&command)? + "\n";
        let commands = self.process.stdin.as_mut().expect("it is piped");
        commands.write_all(line.as_bytes()).await?;
        self.answers.next_line().await?.context("the floor died")?;
        Ok(())
    }
}

impl Subject for Floor {
    fn pid(&self) -> i32 {
        self.process.id().expect("nobody has waited for it") as i32
    }

    fn target(&self) -> &Target {
        &self.target
    }

    async fn change_shared_collection(&mut self) -> Result<()> {
        self.tell(floor::Command::Event(self.event_bytes)).await
    }

    async fn send_bookmarks(&mut self) -> Result<()> {
        self.tell(floor::Command::Bookmarks).await
    }
}

pub async fn run(mut options: RunOptions, shutdown: CancellationToken) -> Result<()> {
    let settings = ["stores=1", "caches=1", "tls=rsa-authority"].map(String::from);
    let settings = [&settings[..], &options.set].concat();
    let workload = workload::load("nodes", &settings, options.scale * SHARE)?;
    let catalog = Catalog::new(&workload, options.seed);
    options.cache_arg.push("--gzip=always".into());
    let mut cluster = OwnCluster::spawn(&options, &workload, &catalog)?;
    let measured = shutdown
        .run_until_cancelled(async {
            cluster.wait_until_serving().await?;
            cluster.replace_serving_keys(&options, workload.tls)?;
            measure(&cluster.file, &catalog).await
        })
        .await;
    cluster.stop().await;
    let [cache, floor] = measured.context("interrupted")??;
    let title = format!("{} nodes", catalog.nodes);
    println!("{title:34}{:>9}{:>9}{:>7}", "cache", "floor", "ratio");
    for ((unit, ours), (_, least)) in cache.by_unit().into_iter().zip(floor.by_unit()) {
        println!("{unit:34}{ours:9.2}{least:9.2}{:7.1}", ours / least);
    }
    Ok(())
}

/// Of the cache, and then of the floor.
async fn measure(file: &Path, catalog: &Catalog) -> Result<[Costs; 2]> {
    let cluster: Cluster = read_json(file)?;
    let ca = Credentials::read(file)?.ca.context("it needs TLS")?;
    let (authority, dialer) = (Authority::open(&ca)?, Dialer::new(Some(file))?);
    let collection = |kind| {
        let found = catalog.collections.iter().find(|each| each.kind == kind);
        found.context("a collection is missing")
    };
    let (shared, named) = (collection(Kind::EndpointSlice)?, collection(Kind::Secret)?);
    let node = cluster.caches.first().context("there is no cache")?;
    let mut cache = Cache {
        pid: node.pid.context("the cache has no pid")?,
        target: Target::resolve(&node.url).await?,
        store: Store::new(&dialer, &[Target::resolve(&cluster.stores[0].url).await?]),
        shared: shared.clone(),
        writes: 0,
    };
    cache.change_shared_collection().await?;
    let revision = cache.store.revision().await?;
    let resume = |collection, filter| {
        let selection = selection_path(collection, filter);
        format!("{selection}watch=true&allowWatchBookmarks=true&resourceVersion={revision}")
    };
    let mut keys = named.keys.start..;
    let client = |number| {
        let by_name = keys.by_ref().take(WATCHES_PER_CONNECTION - 1);
        let by_name = by_name.map(|key| resume(named, Filter::Name(key)));
        let paths = std::iter::once(resume(shared, Filter::All)).chain(by_name);
        let own = dialer.for_node(&authority, &node_name(number))?;
        Ok((own, paths.collect()))
    };
    let connections = catalog.nodes * CONNECTIONS_PER_NODE as u32;
    let clients = (0..connections).map(client).collect::<Result<Vec<_>>>()?;
    clock::sleep_seconds(START_SECONDS).await;

    let of_cache = load::measure(&mut cache, &clients).await?;
    let mut floor = Floor::start(&ca, &node.name, of_cache.event_bytes).await?;
    Ok([of_cache, load::measure(&mut floor, &clients).await?])
}

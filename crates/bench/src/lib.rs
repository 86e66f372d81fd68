//! The fleet simulator and promise checker behind `tidemark bench`.
//!
//! A *coordinator* plays the phases and makes the faults. *Writers*, in its process or in others,
//! load the store and keep writing. *Workers*, on this
//! machine or a thousand others, host the readers and report what each was sent. Once the writes
//! have stopped, the *checker* rebuilds the store's history from the writers' acknowledgements and
//! holds every answer and event against it.
//!
//! It speaks only etcd v3 and the Kubernetes API, and shares no code with the servers beyond the
//! generated protocol types, so it can judge them and their peers alike.

mod certificates;
mod check;
mod clock;
mod cluster;
mod coordinator;
mod dial;
mod floors;
mod link;
mod objects;
mod observation;
mod reader;
mod report;
mod roofline;
mod usage;
mod worker;
mod workload;
mod writer;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use tokio_util::sync::CancellationToken;

const RESULTS_FORMAT: u32 = 1;

/// Plays a workload against a cluster, checks every answer, and reports the figures.
#[derive(clap::Args, Debug)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Options {
    #[command(subcommand)]
    role: Option<Role>,
    #[command(flatten)]
    run: RunOptions,
}

#[derive(clap::Subcommand, Debug)]
enum Role {
    Worker(worker::Options),
    Writer(writer::remote::Options),
    #[command(hide = true)]
    Floor(roofline::floor::Options),
}

#[derive(clap::Args, Debug)]
struct RunOptions {
    /// A built-in workload (see --list), or a TOML file. `roofline` prints a cache's unit costs beside this machine's floor.
    #[arg(default_value = "tidewater")]
    workload: String,
    /// List the built-in workloads.
    #[arg(long)]
    list: bool,
    /// Print the Unix time, name and seconds of each phase and fault, for whoever makes the faults under --observe.
    #[arg(long, requires = "start", help_heading = MANY_MACHINES)]
    timeline: bool,
    /// With --timeline: print it when this coordinator starts its run, and exit when the run has been checked.
    #[arg(long, value_name = "HOST:PORT", requires = "timeline", group = "start", help_heading = MANY_MACHINES)]
    coordinator: Option<String>,
    /// Print the file that caches started by others need as their --collections.
    #[arg(long, help_heading = MANY_MACHINES)]
    collections: bool,
    /// Write keys and certificates for the servers that --store, --cache and --edge name, and credentials.json for the simulator.
    #[arg(long, value_name = "DIR", requires = "store", help_heading = MANY_MACHINES)]
    certificates: Option<PathBuf>,
    /// Send HTTP clients through these TCP balancers, and not through the simulated one. Each node keeps to one.
    #[arg(long, value_name = "URL,..", value_delimiter = ',')]
    balancer: Vec<String>,
    /// The balancers' processes on this machine, whose processor time is then reported too.
    #[arg(
        long,
        value_name = "PID,..",
        value_delimiter = ',',
        requires = "balancer"
    )]
    balancer_pid: Vec<u32>,
    /// Keep the stores, caches, edges, balancers or clients on these cores, as in caches=0-7. Can be repeated.
    #[arg(long, value_name = "SORT=CORES", conflicts_with = "observe")]
    pin: Vec<coordinator::Pin>,
    /// Multiplies the objects, writes and agents.
    #[arg(long, default_value_t = 1.0)]
    scale: f64,
    /// Decides the objects and the order of writes.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Changes the workload, as in clients.retry=client-go or phase.steady.seconds=60.
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
    /// Where the results go.
    #[arg(long, value_name = "FILE", default_value = "bench.json")]
    json: PathBuf,

    /// Keep the cluster's data and logs here [default: a temporary directory].
    #[arg(long, value_name = "DIR", help_heading = OWN_CLUSTER, conflicts_with = "given")]
    data_dir: Option<PathBuf>,
    /// The first of the cluster's 100 ports [default: any that are free].
    #[arg(long, value_name = "PORT", help_heading = OWN_CLUSTER, conflicts_with = "given")]
    base_port: Option<u16>,
    /// Start the servers from another build of tidemark [default: this one].
    #[arg(long, value_name = "PROGRAM", help_heading = OWN_CLUSTER, conflicts_with = "given")]
    servers: Option<PathBuf>,
    /// Start this many edges beside the full caches, and send the clients to them.
    #[arg(long, value_name = "N", help_heading = OWN_CLUSTER, conflicts_with = "given")]
    edges: Option<u32>,
    /// Use TLS with client certificates everywhere.
    #[arg(long, help_heading = OWN_CLUSTER, conflicts_with = "given")]
    tls: bool,
    /// An extra argument for every store.
    #[arg(long, value_name = "ARG", allow_hyphen_values = true, help_heading = OWN_CLUSTER, conflicts_with = "given")]
    store_arg: Vec<String>,
    /// An extra argument for every cache.
    #[arg(long, value_name = "ARG", allow_hyphen_values = true, help_heading = OWN_CLUSTER, conflicts_with = "given")]
    cache_arg: Vec<String>,

    /// The cluster.json of a cluster on this machine. Workloads kill and restart its processes.
    #[arg(long, value_name = "FILE", help_heading = OTHER_CLUSTER, group = "given")]
    cluster: Option<PathBuf>,
    /// The stores of a cluster on other machines.
    #[arg(long, value_name = "URL,..", value_delimiter = ',', help_heading = OTHER_CLUSTER, group = "given", requires = "observe")]
    store: Vec<String>,
    /// Its caches.
    #[arg(long, value_name = "URL,..", value_delimiter = ',', help_heading = OTHER_CLUSTER, requires = "store")]
    cache: Vec<String>,
    /// Its edges. Clients then go to these and not to the caches.
    #[arg(long, value_name = "URL,..", value_delimiter = ',', help_heading = OTHER_CLUSTER, requires = "store")]
    edge: Vec<String>,
    /// Make no faults, and learn of restarts from the servers' metrics.
    #[arg(long, help_heading = OTHER_CLUSTER)]
    observe: bool,
    /// A JSON file with any of ca, cert, key and token [default: the cluster file].
    #[arg(long, value_name = "FILE", help_heading = OTHER_CLUSTER)]
    credentials: Option<PathBuf>,

    /// Expect this many workers to connect, and start none here.
    #[arg(long, value_name = "N", help_heading = MANY_MACHINES, requires = "listen")]
    workers: Option<usize>,
    /// Share the writes among this many processes. With --workers they connect from elsewhere too.
    #[arg(long, value_name = "N", default_value_t = 0, hide_default_value = true, help_heading = MANY_MACHINES)]
    writers: u32,
    /// Where workers connect. The link has no authentication, and carries no secrets.
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:0", help_heading = MANY_MACHINES)]
    listen: SocketAddr,
    /// After loading, wait this long for missing workers, then go on without them.
    #[arg(long, value_name = "SECONDS", default_value_t = 60.0, help_heading = MANY_MACHINES)]
    wait_for_workers: f64,
    /// Start the first phase at this Unix time, with the workers that have come by then.
    #[arg(long, value_name = "SECONDS", group = "start", help_heading = MANY_MACHINES)]
    start_at: Option<f64>,
}

const OWN_CLUSTER: &str = "A cluster of its own (the default)";
const OTHER_CLUSTER: &str = "A running cluster";
const MANY_MACHINES: &str = "Workers on other machines";

/// Runs a coordinator, a worker or a writer. Fails if a promise was broken. Needs a multi-threaded runtime.
pub async fn run(options: Options, shutdown: CancellationToken) -> Result<()> {
    match options.role {
        Some(Role::Worker(worker)) => shutdown
            .run_until_cancelled(worker::run(worker))
            .await
            .unwrap_or(Ok(())),
        Some(Role::Writer(writer)) => shutdown
            .run_until_cancelled(writer::remote::run(writer))
            .await
            .unwrap_or(Ok(())),
        Some(Role::Floor(floor)) => roofline::floor::serve(&floor),
        None if options.run.workload == roofline::NAME => {
            roofline::run(options.run, shutdown).await
        }
        None if options.run.list => list_workloads(),
        None if options.run.timeline => follow_timeline(&options.run, shutdown).await,
        None if options.run.collections => print_collections(&options.run),
        None if let Some(directory) = &options.run.certificates => {
            write_certificates(&options.run, directory)
        }
        None => coordinate(&options.run, shutdown).await,
    }
}

fn list_workloads() -> Result<()> {
    for name in workload::built_in() {
        println!("{name:14} {}", workload::load(name, &[], 1.0)?.about);
    }
    Ok(())
}

fn print_collections(options: &RunOptions) -> Result<()> {
    let workload = workload::load(&options.workload, &options.set, options.scale)?;
    print!(
        "{}",
        objects::Catalog::new(&workload, options.seed).declarations()
    );
    Ok(())
}

fn write_certificates(options: &RunOptions, directory: &Path) -> Result<()> {
    let workload = workload::load(&options.workload, &options.set, options.scale)?;
    let cluster = coordinator::describe(options, None)?;
    certificates::write_all(directory, &cluster, workload.tls)
}

async fn follow_timeline(options: &RunOptions, shutdown: CancellationToken) -> Result<()> {
    let workload = workload::load(&options.workload, &options.set, options.scale)?;
    let Some(coordinator) = options.coordinator.as_deref().map(link::JoinOptions::new) else {
        let start = options.start_at.context("--timeline needs --start-at")?;
        return print_timeline(&workload, start);
    };
    let follow = async {
        let (mut inbox, _outbox) = link::join(&coordinator, link::Purpose::StartTime).await?;
        let start = inbox.receive().await.context("the run did not start")?;
        print_timeline(&workload, start)?;
        // The coordinator ends a run by closing the link.
        _ = inbox.frame().await;
        Ok(())
    };
    shutdown.run_until_cancelled(follow).await.unwrap_or(Ok(()))
}

fn print_timeline(workload: &workload::Workload, mut start: f64) -> Result<()> {
    let mut waited = None;
    for phase in &workload.phases {
        if waited.is_none() {
            println!("{start:.3} phase.{} {}", phase.name, phase.seconds);
        }
        for fault in &phase.faults {
            if let Some(name) = waited {
                bail!("phase {name} waits for followers, so later faults have no fixed time");
            }
            let kind = toml::Value::try_from(fault.kind)?;
            let kind = kind.as_str().context("a fault's kind is a word")?;
            let speed = fault.speed.map(|speed| format!(" {speed}"));
            let (due, speed) = (start + fault.at, speed.unwrap_or_default());
            println!("{due:.3} {kind} {}{speed}", fault.seconds);
        }
        start += phase.seconds;
        waited = waited.or((phase.wait_for_fresh_seconds > 0.0).then_some(&phase.name));
    }
    Ok(())
}

async fn coordinate(options: &RunOptions, shutdown: CancellationToken) -> Result<()> {
    let workload = workload::load(&options.workload, &options.set, options.scale)?;
    // Created first, so that a bad path does not cost a whole run.
    let file = std::fs::File::create(&options.json)
        .with_context(|| format!("creating {}", options.json.display()))?;
    let outcome = coordinator::run(options, &workload, shutdown).await?;
    println!("{outcome}{}", outcome.last_line(&workload.headline));
    let results = Results {
        format: RESULTS_FORMAT,
        workload: &options.workload,
        scale: options.scale,
        seed: options.seed,
        set: &options.set,
        headline: outcome.headline(&workload.headline),
        outcome: &outcome,
    };
    std::io::Write::write_all(&mut &file, &serde_json::to_vec_pretty(&results)?)?;
    let broken = outcome.verdict.broken_promises();
    ensure!(broken == 0, "promises were broken {broken} times");
    Ok(())
}

#[derive(serde::Serialize)]
struct Results<'a> {
    format: u32,
    workload: &'a str,
    scale: f64,
    seed: u64,
    set: &'a [String],
    headline: report::Figures,
    #[serde(flatten)]
    outcome: &'a report::Outcome,
}

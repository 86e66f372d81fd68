//! `tidemark verify`: compares what caches serve from memory with what kube-apiserver serves.
//!
//! A round compares each resource's list at one revision, one request at a time, and then all watches
//! together. kube-apiserver is asked once, however many caches there are.

mod lists;
mod pairing;
mod subject;
mod survey;
mod tally;
mod watches;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use clap::builder::ArgPredicate;
use futures::future::join_all;
use tidemark_net::{SecurityArgs, monitoring, parse_duration};
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;

use self::subject::{Failure, Subject};
use self::tally::Tally;
use super::client::{Access, Client};

/// How long a watch that could not be compared rests, before it begins again at a new revision.
const RETRY_PAUSE: Duration = Duration::from_secs(60);

/// The flags of `tidemark verify`.
#[derive(clap::Args)]
#[command(about = None, long_about = None)]
pub struct Options {
    #[command(flatten)]
    access: Access,
    /// The caches to compare with kube-apiserver
    #[arg(long, value_name = "URL,..", value_delimiter = ',', required = true, value_parser = tidemark_net::parse_url)]
    cache_urls: Vec<String>,
    /// The CA of the caches' certificates [default: the kubeconfig's]
    #[arg(long, value_name = "FILE")]
    cache_ca: Option<PathBuf>,
    /// Only these, such as pods,leases.coordination.k8s.io [default: all]
    #[arg(long, value_name = "PLURAL,..", value_delimiter = ',')]
    resources: Vec<String>,
    /// How long to compare watches after the lists. With --repeat, the default is 1h
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, default_value = "30s")]
    #[arg(default_value_if("repeat", ArgPredicate::Equals("true".into()), "1h"))]
    watch: Duration,
    /// Go on, round after round, until interrupted
    #[arg(long)]
    repeat: bool,
    /// Serve the counts at /metrics on this address, without TLS
    #[arg(long, value_name = "HOST:PORT")]
    metrics_listen: Option<String>,
}

/// Fails unless every answer was compared, and was equal.
pub async fn run(options: Options, stop: CancellationToken) -> anyhow::Result<()> {
    let apiserver = options.access.apiserver()?;
    let cache = |url: &String| options.access.cache(url, options.cache_ca.clone());
    let caches = (options.cache_urls.iter().map(cache)).collect::<Result<Vec<_>, _>>()?;
    let tally = Tally::default();
    if let Some(address) = &options.metrics_listen {
        // The port shows five counts, and takes no command.
        let open = SecurityArgs {
            insecure: true,
            ..SecurityArgs::default()
        };
        let listener = (open.load()?.bind(address)).context("cannot use --metrics-listen")?;
        let routes = monitoring::routes(tally.registry(), async || Ok(()));
        tokio::spawn(tidemark_net::serve(listener, routes, stop.clone()));
    }
    let rounds = async {
        // A mistake in the flags shows in the first round. Later, a server may only be away.
        round(&options, &apiserver, &caches, &tally).await?;
        if !options.repeat {
            return anyhow::Ok(());
        }
        loop {
            let earliest_next = Instant::now() + options.watch.min(RETRY_PAUSE);
            if let Err(why) = round(&options, &apiserver, &caches, &tally).await {
                tally.note_failure("this round", why.into());
            }
            sleep_until(earliest_next).await;
        }
    };
    stop.run_until_cancelled(rounds).await.transpose()?;
    tally.verdict()
}

async fn round(
    options: &Options,
    apiserver: &Client,
    caches: &[Client],
    tally: &Tally,
) -> anyhow::Result<()> {
    let kinds = survey::kinds(apiserver, &options.resources).await?;
    eprintln!("Asking the caches for {} resources.", kinds.len());
    let subjects = survey::subjects(&kinds, apiserver, caches, tally).await?;
    // If the kubeconfig leads to a cache, every comparison would fail with the same words.
    subjects[0].ask_apiserver("limit=1").await?;
    for subject in &subjects {
        tally.note_list(subject, lists::compare(subject).await);
    }
    if !options.watch.is_zero() {
        let duration = humantime::format_duration(options.watch);
        eprintln!("Comparing {} watches for {duration}.", subjects.len());
        let end = Instant::now() + options.watch;
        join_all(subjects.iter().map(|it| watch_until(it, end, tally))).await;
    }
    tally.rounds.inc();
    Ok(())
}

async fn watch_until(subject: &Subject<'_>, end: Instant, tally: &Tally) {
    loop {
        let outcome = watches::compare(subject, end).await;
        let retry_at = Instant::now() + RETRY_PAUSE;
        let is_retried = matches!(outcome, Err(Failure::Unverified(_))) && retry_at < end;
        tally.note_watch(subject, outcome);
        if !is_retried {
            return;
        }
        sleep_until(retry_at).await;
    }
}

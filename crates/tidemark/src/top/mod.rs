//! `tidemark top`: who reads and writes what, across all caches.

mod lines;
mod table;

use std::io::{IsTerminal, Write, stdout};
use std::time::Duration;

use anyhow::{anyhow, bail, ensure};
use futures::future::join_all;
use http::StatusCode;
use serde_json::{Value, json};
use tidemark_clients::{REMEMBERED, Report, TOP_PATH};
use tidemark_net::{Security, parse_endpoint};

use self::lines::{Column, Order};
use crate::config::REQUEST;
use crate::endpoints::{Endpoints, fetch};

const INTERVAL: Duration = Duration::from_secs(2);
const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";

#[derive(clap::Args)]
pub struct Options {
    /// What each line stands for. A user counts in each of its groups
    #[arg(long, value_name = "COLUMN,..", value_delimiter = ',', default_value = "user,user-agent", help_heading = REQUEST)]
    by: Vec<Column>,
    /// What to order the lines by. The cost is a sum of requests, bytes, CPU and watches
    #[arg(long, default_value = "cost", help_heading = REQUEST)]
    sort: Order,
    /// How far back to look, up to 5m
    #[arg(long, default_value = "10s", value_name = "DURATION", value_parser = span, help_heading = REQUEST)]
    last: Duration,
    /// The most lines to show [default: 20, and all with --json]
    #[arg(long, value_name = "COUNT", help_heading = REQUEST)]
    lines: Option<usize>,
    /// Print once and end, as when the output is no terminal. It fails if a cache did not answer
    #[arg(long, help_heading = REQUEST)]
    once: bool,
    /// Print once, as JSON
    #[arg(long, help_heading = REQUEST)]
    json: bool,
    /// The caches' HTTP addresses [default: those of --cluster]
    #[arg(long, value_name = "URL,..", value_delimiter = ',', value_parser = parse_endpoint)]
    cache_urls: Vec<String>,
    #[command(flatten)]
    cluster: Endpoints,
}

fn span(text: &str) -> anyhow::Result<Duration> {
    let span = humantime::parse_duration(text)?;
    let is_kept = (Duration::from_secs(1)..=REMEMBERED).contains(&span);
    ensure!(is_kept, "it must be from 1s to 5m");
    Ok(span)
}

/// A single run prints what it has got, and then fails if any cache is missing from that.
pub async fn run(options: Options) -> anyhow::Result<()> {
    let cluster = options.cluster.locate()?;
    let mut urls = match options.cache_urls.is_empty() {
        true => cluster.caches,
        false => options.cache_urls,
    };
    urls.sort();
    urls.dedup();
    ensure!(
        !urls.is_empty(),
        "name the caches with --cache-urls, or the directory of a `tidemark up` with --cluster"
    );
    let is_live = !options.once && !options.json && stdout().is_terminal();
    loop {
        let ask = |url| report_of(&cluster.security, url, options.last);
        let answers = join_all(urls.iter().map(String::as_str).map(ask)).await;
        let reports = Vec::from_iter(answers.iter().flatten());
        let failures = urls
            .iter()
            .zip(&answers)
            .filter_map(|(url, answer)| Some(format!("{url}: {:#}", answer.as_ref().err()?)));
        let failures = Vec::from_iter(failures);
        let total = lines::sum(&reports, &[], options.sort).pop();
        let total = total.unwrap_or_default();
        let mut lines = lines::sum(&reports, &options.by, options.sort);
        let all_or_a_screen = if options.json { usize::MAX } else { 20 };
        lines.truncate(options.lines.unwrap_or(all_or_a_screen));
        let seconds = reports.iter().map(|it| it.seconds).fold(0.0, f64::max);
        let text = match options.json {
            true => format!(
                "{:#}\n",
                json!({"caches": reports.len(), "failures": failures, "seconds": seconds, "total": total, "lines": lines})
            ),
            false => {
                let heading = table::heading(reports.len(), seconds, &total, &failures);
                heading + &table::render(&lines, &options.by)
            }
        };
        if !is_live {
            ensure!(!reports.is_empty(), "{}", table::plain(&failures[0]));
            let printed = stdout().write_all(text.as_bytes());
            let (failed, asked) = (failures.len(), urls.len());
            ensure!(failed == 0, "{failed} of {asked} caches are left out");
            return Ok(printed?);
        }
        write!(stdout(), "{CLEAR_SCREEN}{text}")?;
        tokio::time::sleep(INTERVAL).await;
    }
}

async fn report_of(security: &Security, url: &str, span: Duration) -> anyhow::Result<Report> {
    let path = format!("{TOP_PATH}?seconds={}", span.as_secs());
    let (status, body) = fetch(security, url, &path).await?;
    match status {
        StatusCode::OK => Ok(serde_json::from_str(&body)?),
        StatusCode::NOT_FOUND => bail!("this is not the HTTP port of a cache"),
        _ => {
            let refusal: Value = serde_json::from_str(&body).unwrap_or_default();
            let why = refusal["message"].as_str().unwrap_or(&body);
            Err(anyhow!("{status}: {why}"))
        }
    }
}

//! `tidemark status`: what each node says about itself.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::io::{Write, stdout};

use anyhow::{Context, anyhow, ensure};
use bytesize::ByteSize;
use futures::future::join_all;
use http::StatusCode;
use tidemark_cache::Report;
use tidemark_net::{Security, parse_endpoint};
use tidemark_proto::etcdserverpb::cluster_client::ClusterClient;
use tidemark_proto::etcdserverpb::maintenance_client::MaintenanceClient;
use tidemark_proto::etcdserverpb::{Member, MemberListRequest, StatusRequest, StatusResponse};
use tidemark_proto::tidemark::v1::barrier_client::BarrierClient;
use tidemark_proto::tidemark::v1::operator_client::OperatorClient;
use tidemark_proto::tidemark::v1::{ListWarningsRequest, ProbeRequest};
use tokio::time::timeout;
use tonic::transport::Channel;

use crate::collections::DEFAULT_PREFIX;
use crate::endpoints::{ANSWER_TIMEOUT, DEFAULT_ENDPOINT, Endpoints, explain, fetch};
use crate::gateway_status;

#[derive(clap::Args)]
pub struct Options {
    /// The caches' HTTP addresses [default: those of --cluster]
    #[arg(long, value_name = "URL,..", value_delimiter = ',', value_parser = parse_endpoint)]
    cache_urls: Vec<String>,
    #[command(flatten)]
    cluster: Endpoints,
}

/// Fails unless every node is ready, so that scripts can wait on it.
pub async fn run(options: Options) -> anyhow::Result<()> {
    let cluster = options.cluster.locate()?;
    let caches = if options.cache_urls.is_empty() {
        &cluster.caches
    } else {
        &options.cache_urls
    };
    let gateways = gateway_status::fetch_all(&cluster.security, caches).await;
    // Behind a gateway lies the cluster's own etcd, which is not at our default address.
    let endpoints = match cluster.endpoints == [DEFAULT_ENDPOINT] && !gateways.is_empty() {
        true => &[],
        false => &cluster.endpoints[..],
    };
    let (mut stores, caches) = tokio::join!(
        store_rows(&cluster.security, endpoints),
        join_all(caches.iter().map(|url| cache_row(&cluster.security, url))),
    );
    stores.sort_by(|one, other| one.cells.cmp(&other.cells));
    // A closed pipe counts as success in `main`, so its error is returned only after the verdict.
    let printed = print_problems(
        stores.iter().chain(&caches),
        gateway_status::problems(&gateways),
    )
    .and_then(|()| print_tables(&stores, &caches))
    .and_then(|()| gateway_status::print_all(&gateways));
    let unready = stores
        .iter()
        .chain(&caches)
        .filter(|row| row.health.state != State::Ready)
        .count();
    ensure!(
        unready == 0,
        "{unready} of {} nodes are not ready",
        stores.len() + caches.len()
    );
    Ok(printed?)
}

/// What is wrong comes first, so that nobody has to find it in the tables.
fn print_problems<'a>(
    nodes: impl Iterator<Item = &'a Row> + Clone,
    others: Vec<String>,
) -> std::io::Result<()> {
    let warnings = nodes.clone().flat_map(|row| {
        (row.warnings.iter()).map(|warning| format!("{}: {warning}", row.cells[0]))
    });
    let unready = nodes.filter(|row| row.health.state != State::Ready);
    let unready = unready.map(|row| format!("{}: {}", row.cells[0], row.health.state));
    let problems = Vec::from_iter(unready.chain(warnings).chain(others));
    for problem in &problems {
        writeln!(stdout(), "PROBLEM  {}", problem.trim_end())?;
    }
    if !problems.is_empty() {
        writeln!(stdout())?;
    }
    Ok(())
}

fn print_tables(stores: &[Row], caches: &[Row]) -> std::io::Result<()> {
    if !stores.is_empty() {
        print(
            ["STORE", "URL", "ROLE", "TERM", "REVISION", "DATA", "STATE"],
            &Vec::from_iter(stores.iter().map(Row::texts)),
        )?;
    }
    if !caches.is_empty() {
        writeln!(stdout())?;
        print(
            [
                "CACHE", "REVISION", "LAG", "OBJECTS", "WINDOW", "WATCHERS", "STATE",
            ],
            &Vec::from_iter(caches.iter().map(Row::texts)),
        )?;
    }
    let mut names_by_version = BTreeMap::<_, Vec<_>>::new();
    for Row { cells, health, .. } in stores.iter().chain(caches) {
        if let Some(version) = &health.version {
            names_by_version
                .entry(version)
                .or_default()
                .push(cells[0].as_str());
        }
    }
    writeln!(stdout())?;
    for (version, names) in names_by_version {
        writeln!(stdout(), "version {version}: {}", names.join(", "))?;
    }
    Ok(())
}

/// What a port answers to `/readyz`.
#[derive(PartialEq)]
enum State {
    Ready,
    /// With the node's own words.
    NotReady(String),
    /// The port has no `/readyz`, as a cache's etcd port has not.
    NoReadiness,
    /// With the cause.
    Unreachable(String),
}

impl fmt::Display for State {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Ready => write!(formatter, "ready"),
            Self::NotReady(reason) => write!(formatter, "{reason}"),
            Self::NoReadiness => write!(formatter, "has no /readyz"),
            Self::Unreachable(cause) => write!(formatter, "unreachable: {cause}"),
        }
    }
}

struct Health {
    state: State,
    /// `None` if its metrics cannot be read, or are not Tidemark's.
    version: Option<String>,
    /// Members and etcd serve `/metrics`, and a cache's etcd port does not.
    lacks_metrics: bool,
}

/// One node. Its state is printed after the cells, of which the first names it.
struct Row {
    cells: [String; 6],
    /// What needs attention although the node may be ready.
    warnings: Vec<String>,
    health: Health,
}

impl Row {
    fn texts(&self) -> [String; 7] {
        let mut cells = self.cells.iter().cloned();
        std::array::from_fn(|_| {
            cells
                .next()
                .unwrap_or_else(|| self.health.state.to_string())
        })
    }
}

struct Answer {
    status: StatusResponse,
    members: Vec<Member>,
    warnings: Vec<String>,
    health: Health,
}

impl Answer {
    fn member_id(&self) -> u64 {
        self.status.header.unwrap_or_default().member_id
    }

    /// Zero while it knows none.
    fn history(&self) -> u64 {
        self.status.header.unwrap_or_default().cluster_id
    }
}

/// Asks the given endpoints, and then any other members that those list.
async fn store_rows(security: &Security, endpoints: &[String]) -> Vec<Row> {
    let ask_all = async |urls: Vec<String>| {
        join_all(
            urls.into_iter()
                .map(async |url| (ask(security, &url).await, url)),
        )
        .await
    };
    let mut answers = ask_all(endpoints.to_vec()).await;
    let listing = answered(&answers).filter(|answer| !answer.members.is_empty());
    let newest = listing.max_by_key(|answer| answer.status.raft_index);
    let mut members = newest
        .map(|answer| answer.members.clone())
        .unwrap_or_default();
    // A cache lists its own address as every member's.
    if newest.is_some_and(|it| it.health.lacks_metrics) {
        members.iter_mut().for_each(|it| it.client_ur_ls.clear());
    }
    // A cache only passes on what some member says, so that member is asked too.
    let is_cache = |answer: &Answer| answer.health.lacks_metrics && !members.is_empty();
    answers.retain(|(answer, _)| !answer.as_ref().is_ok_and(is_cache));
    let unseen = members
        .iter()
        .filter(|member| answered(&answers).all(|answer| answer.member_id() != member.id));
    let others = unseen
        .filter_map(|member| urls_of(member).next())
        .filter(|url| answers.iter().all(|(_, asked)| asked != *url));
    let others = others.cloned().collect();
    answers.extend(ask_all(others).await);
    // Each side of a split is ready by its own account.
    let histories = BTreeSet::from_iter(answered(&answers).map(Answer::history));
    if histories.range(1..).count() > 1 {
        let answered = answers.iter_mut().filter_map(|(it, _)| it.as_mut().ok());
        for answer in answered.filter(|it| it.health.state == State::Ready) {
            let reason = format!(
                "serves history {:x}, and another member does not",
                answer.history()
            );
            answer.health.state = State::NotReady(reason);
        }
    }
    for member in &members {
        report_if_missed(member, endpoints, &mut answers);
    }
    let exposed = exposing_voter(&members, &answers).and_then(|it| urls_of(it).next());
    let row = |(answer, url): (_, String)| {
        let advice = (Some(&url) == exposed).then(|| {
            format!(
                "until it is back, another member that crashes cannot restart; if that will take \
                 long, run `tidemark member suspend {url}`"
            )
        });
        let mut row = store_row(url, answer, &members);
        row.warnings.extend(advice);
        row
    };
    answers.into_iter().map(row).collect()
}

/// The one voter of three that is down, while the other two are ready and would wait for it after a crash.
fn exposing_voter<'a>(
    members: &'a [Member],
    answers: &[(anyhow::Result<Answer>, String)],
) -> Option<&'a Member> {
    let answer_of = |member: &Member| answered(answers).find(|it| it.member_id() == member.id);
    // etcd has no version of ours, and does not wait.
    let is_ours_and_ready =
        |it: &Answer| it.health.state == State::Ready && it.health.version.is_some();
    let voters = members.iter().filter(|it| !it.is_learner);
    let (ready, others): (Vec<_>, Vec<_>) =
        voters.partition(|it| answer_of(it).is_some_and(is_ours_and_ready));
    match (ready.len(), &others[..]) {
        (2, [down]) if answer_of(down).is_none() => Some(down),
        _ => None,
    }
}

/// The first is where to ask it. Our members answer at their peer URLs too, and etcd's do not.
fn urls_of(member: &Member) -> impl Iterator<Item = &String> {
    member.client_ur_ls.iter().chain(&member.peer_ur_ls)
}

/// Gives `member` a row that is not ready, if nobody has answered as it and its URL shows no problem.
fn report_if_missed(
    member: &Member,
    endpoints: &[String],
    answers: &mut Vec<(anyhow::Result<Answer>, String)>,
) {
    let Some(url) = urls_of(member).next() else {
        return;
    };
    let shows_problem = |(answer, asked): &(anyhow::Result<Answer>, String)| {
        asked == url && !(answer.as_ref()).is_ok_and(|it| it.health.state == State::Ready)
    };
    if answers.iter().any(shows_problem) || answered(answers).any(|it| it.member_id() == member.id)
    {
        return;
    }
    answers.retain(|(_, asked)| asked != url || endpoints.contains(asked));
    answers.push((Err(anyhow!("its URL leads to another server")), url.clone()));
}

fn answered(answers: &[(anyhow::Result<Answer>, String)]) -> impl Iterator<Item = &Answer> {
    answers
        .iter()
        .filter_map(|(answer, _)| answer.as_ref().ok())
}

async fn ask(security: &Security, url: &str) -> anyhow::Result<Answer> {
    let channel = security.dialer().channel(url)?;
    let asking = async {
        let status = MaintenanceClient::new(channel.clone())
            .status(StatusRequest {})
            .await?;
        let listed = ClusterClient::new(channel.clone())
            .member_list(MemberListRequest {
                linearizable: false,
            })
            .await?;
        Ok((status.into_inner(), listed.into_inner().members))
    };
    let (answer, warnings, mut health) = tokio::join!(
        timeout(ANSWER_TIMEOUT, asking),
        list_warnings(channel.clone()),
        health(security, url)
    );
    let (status, mut members) = answer.ok().context("no answer")?.map_err(explain)?;
    // A cache hides where etcd's members answer clients, so its own row has to stand for them.
    if health.lacks_metrics && leads_to_serving_etcd(channel).await {
        members.clear();
        health.state = match status.errors.is_empty() {
            true => State::Ready,
            false => State::NotReady(status.errors.join("; ")),
        };
    }
    Ok(Answer {
        status,
        members,
        warnings,
        health,
    })
}

/// A cache answers a probe only once a quorum of its store has.
async fn leads_to_serving_etcd(cache: Channel) -> bool {
    let probe = ProbeRequest {
        key: DEFAULT_PREFIX.into(),
        ..ProbeRequest::default()
    };
    let answer = timeout(ANSWER_TIMEOUT, BarrierClient::new(cache).probe(probe)).await;
    matches!(answer, Ok(Ok(it)) if !it.get_ref().names_history)
}

/// Only an administrator gets any, and none from etcd.
async fn list_warnings(channel: Channel) -> Vec<String> {
    let mut client = OperatorClient::new(channel);
    match timeout(ANSWER_TIMEOUT, client.list_warnings(ListWarningsRequest {})).await {
        Ok(Ok(answer)) => answer.into_inner().warnings,
        _ => Vec::new(),
    }
}

fn store_row(url: String, answer: anyhow::Result<Answer>, members: &[Member]) -> Row {
    let id = answer.as_ref().ok().map(Answer::member_id);
    let member = members
        .iter()
        .find(|member| Some(member.id) == id || urls_of(member).any(|it| *it == url));
    // One that was added or suspended has no name until it starts.
    let name = member.map_or("-", |it| if it.name.is_empty() { &url } else { &it.name });
    let name = name.to_owned();
    let Answer {
        status,
        health,
        mut warnings,
        ..
    } = match answer {
        Ok(answer) => answer,
        Err(error) => {
            let advice = "if it has exited, the last line of its log says why, as when its \
                          --members names only itself";
            return Row {
                warnings: vec![advice.to_owned()],
                ..unreachable_row([name, url], &error)
            };
        }
    };
    let role = match status.is_learner {
        true => "learner",
        false if status.leader != 0 && Some(status.leader) == id => "leader",
        false => "follower",
    };
    let revision = status.header.unwrap_or_default().revision;
    let data = ByteSize(status.db_size_in_use as u64);
    let cells = [
        name,
        url,
        role.to_owned(),
        status.raft_term.to_string(),
        revision.to_string(),
        data.to_string(),
    ];
    // Its other errors are in its state already.
    warnings.extend(status.errors.into_iter().filter(|error| {
        *error == tidemark_kv::Error::ReadOnly.to_string() || error.starts_with("tidemark: ")
    }));
    Row {
        cells,
        health,
        warnings,
    }
}

async fn cache_row(security: &Security, url: &str) -> Row {
    let report = async {
        let (status, page) = fetch(security, url, "/tidemark/status").await?;
        if !status.is_success() {
            let refusal: serde_json::Value = serde_json::from_str(&page).unwrap_or_default();
            let why = refusal["message"].as_str().map(|it| format!(": {it}"));
            anyhow::bail!("{status}{}", why.unwrap_or_default());
        }
        Ok(serde_json::from_str::<Report>(&page)?)
    };
    match tokio::join!(report, health(security, url)) {
        (Err(error), _) => unreachable_row([url.to_owned()], &error),
        (Ok(report), health) => Row {
            warnings: upstream_warnings(&report),
            health,
            cells: [
                url.to_owned(),
                report.revision.to_string(),
                format!(
                    "{} ({:.1}s)",
                    report.lag_revisions, report.staleness_seconds
                ),
                objects_cell(&report),
                format!(
                    "from {} ({})",
                    report.window_floor,
                    ByteSize(report.window_bytes as u64)
                ),
                report.watchers.to_string(),
            ],
        },
    }
}

fn upstream_warnings(report: &Report) -> Vec<String> {
    let stray = |url| {
        let choice = (report.choices.get(url)).map(|it| format!(", and is not used unless {it}"));
        let choice = choice.unwrap_or_default();
        format!("{url} in its --upstream serves another history than it follows{choice}")
    };
    let departed = report.cannot_restart.then(|| {
        format!(
            "it could not start again, because its --upstream names former members: {}",
            report.departed.join(", ")
        )
    });
    let others = [
        departed,
        report.revisions.explanation().map(str::to_owned),
        report.collections_refused.clone(),
        report.collections_differ.clone(),
        report.sickness.clone(),
        (report.stalled_kind.as_ref()).map(|it| {
            format!("its {it} are stalled: it or kube-apiserver is too slow to follow them")
        }),
        report.limits_refused.clone(),
        report.witness_fault.clone(),
    ];
    let strays = report
        .strays
        .iter()
        .map(stray)
        .chain(report.refused.clone());
    strays.chain(others.into_iter().flatten()).collect()
}

/// Values that cannot be read are mentioned only if there are any.
fn objects_cell(report: &Report) -> String {
    let mut cell = format!(
        "{} ({})",
        report.objects,
        ByteSize(report.live_bytes as u64)
    );
    for (count, kind) in [
        (report.malformed_values, "malformed"),
        (report.foreign_values, "in a foreign encoding"),
    ] {
        if count > 0 {
            cell += &format!(", {count} {kind}");
        }
    }
    cell
}

async fn health(security: &Security, url: &str) -> Health {
    let (readiness, metrics) = tokio::join!(
        fetch(security, url, "/readyz"),
        fetch(security, url, "/metrics")
    );
    let state = match readiness {
        Ok((status, _)) if status.is_success() => State::Ready,
        Ok((StatusCode::NOT_FOUND, _)) => State::NoReadiness,
        Ok((_, reason)) => State::NotReady(reason),
        Err(error) => State::Unreachable(error.root_cause().to_string()),
    };
    let lacks_metrics = matches!(metrics, Ok((StatusCode::NOT_FOUND, _)));
    let version = metrics
        .ok()
        .and_then(|(_, page)| version_in(&page).map(str::to_owned));
    Health {
        state,
        version,
        lacks_metrics,
    }
}

fn version_in(metrics: &str) -> Option<&str> {
    let (_, rest) = metrics.split_once("tidemark_build_info{version=\"")?;
    rest.split('"').next()
}

fn unreachable_row(known: impl IntoIterator<Item = String>, error: &anyhow::Error) -> Row {
    let mut known = known.into_iter();
    Row {
        warnings: Vec::new(),
        cells: std::array::from_fn(|_| known.next().unwrap_or_else(|| "-".to_owned())),
        health: Health {
            state: State::Unreachable(error.root_cause().to_string()),
            version: None,
            lacks_metrics: false,
        },
    }
}

pub fn print<const COLUMNS: usize>(
    titles: [&str; COLUMNS],
    rows: &[[String; COLUMNS]],
) -> std::io::Result<()> {
    let lines = [&[titles.map(str::to_owned)], rows].concat();
    let width = |column: usize| {
        lines
            .iter()
            .map(|line| line[column].len())
            .max()
            .unwrap_or(0)
    };
    for line in &lines {
        let cells = line
            .iter()
            .enumerate()
            .map(|(column, cell)| format!("{cell:0$}  ", width(column)));
        writeln!(stdout(), "{}", cells.collect::<String>().trim_end())?;
    }
    Ok(())
}

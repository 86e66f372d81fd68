//! Lists a large kind at one revision, over several connections to each kube-apiserver that shows it alike.
//!
//! A page names the next, so one chain of pages moves at the pace of a busy server's round trips. Probes
//! at evenly spaced namespaces therefore find the starts of further chains. See journal/listing-at-once.md.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use hyper::body::Incoming;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::plan::{Plan, Request, Task};
use super::{LATE, PAGE_TIMEOUT, next_path};
use crate::Kind;
use crate::apiservers::{Dedicated, Pinned, Query};
use crate::kinds::location::Failure;
use crate::kinds::wire::{PROTOBUF, Page, Wire};
use crate::pages::{revision_in_their_token, their_token};
use crate::showing::{List, Version};

/// Each keeps one of its cores busy, and holds up to 15% of the seats of the cache's priority level.
const CONNECTIONS_PER_SERVER: usize = 4;
/// A probe costs kube-apiserver a pass over the keys, as a page does.
const MAX_STRETCHES: u64 = 12;
const LEAST_STRETCH_OBJECTS: u64 = 5_000;
/// The list is only slower without the namespaces.
const NAMESPACES_PATIENCE: Duration = Duration::from_secs(2);
/// A connection is given up after so many failures in a row.
const MAX_FAILURES: u32 = 3;
const RETRY: Duration = Duration::from_millis(200);
/// How often an idle connection looks for a page that has become late.
const LOOK_INTERVAL: Duration = Duration::from_millis(50);

/// A process that may send pages, once it has been found to show the kind as the followed one does.
pub type Candidate = Shared<BoxFuture<'static, Option<Pinned>>>;

struct Listing {
    revision: i64,
    plan: Mutex<Plan<Version>>,
}

pub struct FirstPage {
    pub list: List,
    pub token: String,
    pub remaining: u64,
}

/// Completes the list that `first` begins.
pub async fn list_rest(
    kind: &Kind,
    source: &Pinned,
    others: Vec<Candidate>,
    first: impl Future<Output = Result<FirstPage, Failure>>,
) -> Result<List, Failure> {
    // It is sent again whenever its plan has changed.
    let (news, mut changes) = watch::channel(None::<Arc<Listing>>);
    let own = std::future::ready(Some(source.clone())).boxed().shared();
    let mut connections = JoinSet::new();
    for (server, candidate) in [own].into_iter().chain(others).enumerate() {
        for _ in 0..CONNECTIONS_PER_SERVER {
            let (kind, candidate, news) = (kind.clone(), candidate.clone(), news.clone());
            connections.spawn(async move {
                let failure = keep_reading(&kind, server, &candidate.await?, &news).await;
                // Only the followed process can say that the kind is not to be had.
                (server == 0).then_some(failure)
            });
        }
    }
    let namespaces = timeout(NAMESPACES_PATIENCE, namespaces(kind, source));
    let (first, namespaces) = tokio::join!(first, namespaces);
    let FirstPage {
        mut list,
        token,
        remaining,
    } = first?;
    let revision = list.revision;
    let probes = probes(
        &namespaces.ok().flatten().unwrap_or_default(),
        &token,
        remaining,
    );
    let plan = Mutex::new(Plan::new(token, remaining, probes));
    let listing = Arc::new(Listing { revision, plan });
    news.send_replace(Some(listing.clone()));
    let mut failure = None;
    loop {
        if let Some(rest) = listing.plan.lock().take_objects() {
            list.items.extend(rest);
            break;
        }
        tokio::select! {
            _ = changes.changed() => {}
            ended = connections.join_next() => match ended {
                Some(ended) => failure = ended.ok().flatten().or(failure),
                None => return Err(failure.unwrap_or(anyhow!("a page was dropped").into())),
            },
        }
    }
    let servers = listing.plan.lock().servers_used();
    tracing::debug!(
        resource = kind.resource(),
        servers,
        "read the pages of a list"
    );
    Ok(list)
}

async fn namespaces(kind: &Kind, source: &Pinned) -> Option<Vec<Version>> {
    kind.namespaced.then_some(())?;
    let query = Query::get("/api/v1/namespaces?resourceVersion=0", PROTOBUF);
    let (response, _stream) = source.open_stream(query).await.ok()?;
    response.status().is_success().then_some(())?;
    Wire::new(response).page().await.ok()?.items().await.ok()
}

/// Tokens like `first` that begin at some of `namespaces`. There are none if its form is unknown.
fn probes(namespaces: &[Version], first: &str, objects: u64) -> Vec<String> {
    let Some(revision) = revision_in_their_token(first) else {
        return Vec::new();
    };
    let stretches = (objects / LEAST_STRETCH_OBJECTS).min(MAX_STRETCHES) as usize;
    let stretches = stretches.min(namespaces.len());
    let starts = (1..stretches).map(|nth| &namespaces[nth * namespaces.len() / stretches].name);
    (starts.map(|name| their_token(revision, &String::from_utf8_lossy(name)))).collect()
}

/// Does the plan's tasks on one connection, until that keeps failing.
async fn keep_reading(
    kind: &Kind,
    server: usize,
    process: &Pinned,
    news: &watch::Sender<Option<Arc<Listing>>>,
) -> Failure {
    let dialed = timeout(PAGE_TIMEOUT, Dedicated::to(process.server())).await;
    let connection = dialed.ok().and_then(Result::ok);
    let mut changes = news.subscribe();
    let listing = changes.wait_for(Option::is_some).await.map(|it| it.clone());
    let listing = listing.ok().flatten().expect("the sender is held");
    let mut reader = Reader {
        kind,
        process,
        connection: connection.filter(|it| process.is_reached_by(it)),
        listing: &listing,
        news,
    };
    let mut failures = 0;
    loop {
        let task = listing.plan.lock().next_task(server, Instant::now());
        match task {
            None => _ = timeout(LOOK_INTERVAL, changes.changed()).await,
            Some(Task::Probe(token)) => _ = timeout(PAGE_TIMEOUT, reader.probe(&token)).await,
            Some(Task::Page(request)) => match reader.page(server, &request).await {
                Ok(()) => failures = 0,
                Err(failure) if failures + 1 == MAX_FAILURES => return failure,
                Err(_) => {
                    failures += 1;
                    sleep(RETRY * failures).await;
                }
            },
        }
    }
}

struct Reader<'a> {
    kind: &'a Kind,
    process: &'a Pinned,
    connection: Option<Dedicated<'a>>,
    listing: &'a Listing,
    news: &'a watch::Sender<Option<Arc<Listing>>>,
}

impl Reader<'_> {
    fn amend(&self, change: impl FnOnce(&mut Plan<Version>)) {
        change(&mut self.listing.plan.lock());
        self.news.send_modify(|_| {});
    }

    /// Keep the second result while reading the page.
    async fn open(
        &mut self,
        token: &str,
        limit: u64,
    ) -> Result<(Page<Incoming>, impl Send + use<>), Failure> {
        let path = next_path(self.kind, limit, token).context("a token is empty")?;
        let query = Query::get(&path, self.kind.accept()).compressed();
        let opening = self.process.open_on_kept(&mut self.connection, query);
        let (response, stream) = opening.await?;
        Failure::unless_ok(response.status(), "list", self.process.server())?;
        let page = Wire::new(response).page().await.map_err(Failure::Refused)?;
        match page.revision == self.listing.revision {
            true => Ok((page, stream)),
            false => Err(Failure::Refused(anyhow!("a page has another revision"))),
        }
    }

    async fn probe(&mut self, token: &str) -> Option<()> {
        let (page, _stream) = self.open(token, 1).await.ok()?;
        self.amend(|plan| plan.note_probe(page.token.clone(), page.remaining));
        page.items().await.ok().map(drop)
    }

    /// It also succeeds if another server has sent the page first.
    async fn page(&mut self, server: usize, request: &Request) -> Result<(), Failure> {
        let reading = async {
            let (page, _stream) = self.open(&request.token, request.limit).await?;
            let next = page.token.clone();
            self.amend(|plan| plan.note_next(request, next.clone()));
            Ok((page.items().await.map_err(Failure::Refused)?, next))
        };
        let reading = request.is_read.run_until_cancelled(reading);
        let late = |_| Some(Err(Failure::Refused(anyhow!(LATE))));
        let outcome = timeout(PAGE_TIMEOUT, reading).await.unwrap_or_else(late);
        let (read, outcome) = match outcome.transpose() {
            Ok(read) => (read, Ok(())),
            Err(failure) => (None, Err(failure)),
        };
        self.amend(|plan| plan.finish(server, request, read, Instant::now()));
        outcome
    }
}

//! Lists a whole kind at one process.
//!
//! One core of kube-apiserver writes about 200 MB of a list in a second. But a page in protobuf
//! starts with the token of the next, so several pages can be on their way at once.

use std::time::Duration;

use anyhow::{Context, anyhow};
use futures::StreamExt;
use futures::stream::FuturesOrdered;
use http::StatusCode;
use http_body_util::BodyExt;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout, timeout_at};
use tokio_util::task::AbortOnDropHandle;

use super::location::Failure;
use super::wire::Wire;
use crate::Kind;
use crate::apiservers::{Dedicated, Pinned, Query};
use crate::showing::List;

/// Each page also costs kube-apiserver a pass over the keys that follow it.
const PAGE_OBJECTS: usize = 10_000;
const PAGES_AT_ONCE: usize = 8;
/// kube-apiserver itself gives up on a page after a minute.
const PAGE_TIMEOUT: Duration = Duration::from_secs(70);
const LATE: &str = "a page is late";

/// The objects exactly `at` a revision, or else the latest.
pub async fn list(kind: &Kind, source: &Pinned, at: Option<i64>) -> Result<List, Failure> {
    let first = first_path(kind, at);
    let (mut path, mut pages) = (Some(first.clone()), FuturesOrdered::new());
    let mut list = List {
        revision: 0,
        items: Vec::new(),
    };
    loop {
        if let Some(asked) = path.take_if(|_| pages.len() < PAGES_AT_ONCE) {
            let query = Query::get(&asked, kind.accept());
            let (response, connection) = match asked == first {
                true => source.open_stream(query).await?,
                false => source.open_long_stream(query).await?,
            };
            Failure::unless_ok(response.status(), "list", source.server())?;
            let page = Wire::new(response).page().await.map_err(Failure::Refused)?;
            path = next_path(kind, &page.token);
            list.revision = page.revision;
            pages.push_back(AbortOnDropHandle::new(tokio::spawn(async move {
                let _stream = connection;
                page.items().await
            })));
        } else if let Some(items) = pages.next().await {
            let items = items.context("a page was dropped").flatten();
            list.items.extend(items.map_err(Failure::Refused)?);
        } else {
            return Ok(list);
        }
    }
}

/// The objects exactly at `revision`. All pages come over `connection`, one after the other.
/// `None` if etcd has compacted that revision.
/// It fails early if no byte comes for as long as `silence`.
pub async fn list_on(
    connection: &mut Dedicated<'_>,
    kind: &Kind,
    revision: i64,
    silence: Option<Duration>,
) -> Result<Option<List>, Failure> {
    let (mut next, mut items) = (Some(first_path(kind, Some(revision))), Vec::new());
    let silence = silence.unwrap_or(PAGE_TIMEOUT);
    while let Some(path) = next.take() {
        let deadline = Instant::now() + PAGE_TIMEOUT;
        let opening = connection.open(Query::get(&path, kind.accept()));
        let response = timeout(silence, opening).await.context(LATE)??;
        if response.status() == StatusCode::GONE {
            return Ok(None);
        }
        Failure::unless_ok(response.status(), "list", connection.server)?;
        let new_bytes = Notify::new();
        let wire = Wire::new(response.map(|body| {
            body.map_frame(|frame| {
                new_bytes.notify_one();
                frame
            })
        }));
        let flowing = async { while timeout(silence, new_bytes.notified()).await.is_ok() {} };
        let reading = async {
            let page = wire.page().await?;
            if page.revision != revision {
                return Err(Failure::Refused(anyhow!("a list has another revision")));
            }
            next = next_path(kind, &page.token);
            Ok(page.items().await?)
        };
        tokio::select! {
            read = timeout_at(deadline, reading) => items.extend(read.context(LATE)??),
            () = flowing => return Err(anyhow!(LATE).into()),
        }
    }
    Ok(Some(List { revision, items }))
}

fn first_path(kind: &Kind, at: Option<i64>) -> String {
    page_path(
        kind,
        at.map(|it| format!("resourceVersionMatch=Exact&resourceVersion={it}")),
    )
}

fn next_path(kind: &Kind, token: &str) -> Option<String> {
    let token: String = form_urlencoded::byte_serialize(token.as_bytes()).collect();
    (!token.is_empty()).then(|| page_path(kind, Some(format!("continue={token}"))))
}

fn page_path(kind: &Kind, option: Option<String>) -> String {
    // In JSON a custom kind's token comes last, so pages would gain nothing.
    let limit = kind.has_protobuf.then(|| format!("limit={PAGE_OBJECTS}"));
    match Vec::from_iter(limit.into_iter().chain(option)).join("&") {
        query if query.is_empty() => kind.list_path(None),
        query => format!("{}?{query}", kind.list_path(None)),
    }
}

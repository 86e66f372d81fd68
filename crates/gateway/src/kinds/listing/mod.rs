//! Lists a whole kind.

mod parallel;
mod plan;
mod same_build;

use std::future::ready;
use std::time::Duration;

use anyhow::{Context, anyhow};
use http::StatusCode;
use http_body_util::BodyExt;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout, timeout_at};

use self::parallel::{Candidate, FirstPage, list_rest};
pub use self::same_build::same_builds;
use super::hedge::hedged;
use super::location::Failure;
use super::wire::Wire;
use crate::Kind;
use crate::apiservers::{Dedicated, Pinned, Query};
use crate::showing::List;

/// Each page also costs kube-apiserver a pass over the keys that follow it.
const PAGE_OBJECTS: u64 = 10_000;
/// kube-apiserver itself gives up on a page after a minute.
const PAGE_TIMEOUT: Duration = Duration::from_secs(70);
const LATE: &str = "a page is late";

/// The objects exactly `at` a revision, or else the latest. All pages but the first come [in parallel](parallel),
/// also from the `others`.
pub async fn list(
    kind: &Kind,
    source: &Pinned,
    at: Option<i64>,
    is_large: bool,
    others: impl FnOnce() -> Vec<Candidate>,
) -> Result<List, Failure> {
    let first = async |limit| {
        let path = first_path(kind, limit, at);
        let (response, stream) =
            hedged(|| source.open_stream(Query::get(&path, kind.accept()))).await?;
        Failure::unless_ok(response.status(), "list", source.server())?;
        let page = Wire::new(response).page().await.map_err(Failure::Refused)?;
        let (revision, token, remaining) = (page.revision, page.token.clone(), page.remaining);
        let items = page.items().await.map_err(Failure::Refused)?;
        drop(stream);
        let list = List { revision, items };
        Ok::<_, Failure>(FirstPage {
            list,
            token,
            remaining,
        })
    };
    if is_large && kind.has_protobuf {
        // The connections are made while its one object comes.
        return list_rest(kind, source, others(), first(1)).await;
    }
    match first(PAGE_OBJECTS).await? {
        FirstPage { list, token, .. } if token.is_empty() => Ok(list),
        page => list_rest(kind, source, others(), ready(Ok(page))).await,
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
    let (mut next, mut items) = (
        Some(first_path(kind, PAGE_OBJECTS, Some(revision))),
        Vec::new(),
    );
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
            next = next_path(kind, PAGE_OBJECTS, &page.token);
            Ok(page.items().await?)
        };
        tokio::select! {
            read = timeout_at(deadline, reading) => items.extend(read.context(LATE)??),
            () = flowing => return Err(anyhow!(LATE).into()),
        }
    }
    Ok(Some(List { revision, items }))
}

fn first_path(kind: &Kind, limit: u64, at: Option<i64>) -> String {
    page_path(
        kind,
        limit,
        at.map(|it| format!("resourceVersionMatch=Exact&resourceVersion={it}")),
    )
}

fn next_path(kind: &Kind, limit: u64, token: &str) -> Option<String> {
    let token: String = form_urlencoded::byte_serialize(token.as_bytes()).collect();
    (!token.is_empty()).then(|| page_path(kind, limit, Some(format!("continue={token}"))))
}

fn page_path(kind: &Kind, limit: u64, option: Option<String>) -> String {
    // In JSON a custom kind's token comes last, so pages would gain nothing.
    let limit = kind.has_protobuf.then(|| format!("limit={limit}"));
    match Vec::from_iter(limit.into_iter().chain(option)).join("&") {
        query if query.is_empty() => kind.list_path(None),
        query => format!("{}?{query}", kind.list_path(None)),
    }
}

//! The probes and short watches that the barrier, the long watch and a replay have in common.

use std::time::Duration;

use anyhow::{Context, anyhow};
use serde_json::Value;
use tokio::time::timeout;

use super::CHECK_TIMEOUT;
use crate::Kind;
use crate::apiservers::{Answer, ApiServers, Dedicated, JSON, Query, Server};
use crate::kinds::discovery::{SERVICES_PATH, service_name};
use crate::kinds::location::Failure;
use crate::kinds::schema::Shape;
use crate::kinds::string;

/// kube-apiserver sends a bookmark 2 s before a watch's timeout, and none if that is 2 s or less.
pub const SHORT_WATCH_SECONDS: u64 = 3;
/// A frozen server would never end it.
pub const SHORT_WATCH_LIMIT: Duration = Duration::from_secs(SHORT_WATCH_SECONDS + 1);
/// A balancer may lead to a frozen process, and the next dial to another.
const DIAL_TIMEOUT: Duration = Duration::from_secs(2);
/// kube-apiserver gives its own watch cache 3 s to catch up.
const PROBE_TIMEOUT: Duration = Duration::from_secs(4);

/// A consistent list that looks up one key. Without the namespace it would scan the whole kind.
pub fn probe_path(kind: &Kind) -> String {
    kind.list_path(kind.namespaced.then_some("default"))
        + "?fieldSelector=metadata.name%3Dtidemark.probe"
}

/// A list of the one APIService that says who serves `kind`. The cache may have no right to get it.
pub fn service_path(kind: &Kind) -> String {
    let name = service_name(&kind.group, &kind.version);
    format!("{SERVICES_PATH}?fieldSelector=metadata.name%3D{name}")
}

pub fn names_other_server(services: &Answer) -> anyhow::Result<bool> {
    Ok(!services.json::<Value>()?["items"][0]["spec"]["service"].is_null())
}

pub fn short_watch_path(kind: &Kind, after: i64) -> String {
    kind.watch_path(after, SHORT_WATCH_SECONDS) + "&allowWatchBookmarks=true"
}

pub fn revision_of(list: &Answer) -> anyhow::Result<i64> {
    let revision = string(&list.json::<Value>()?["metadata"]["resourceVersion"]);
    revision.parse().context("a list's revision is no number")
}

/// The revision of the etcd that holds `kind`, at some moment during this call.
pub async fn current_revision(servers: &ApiServers, kind: &Kind) -> anyhow::Result<i64> {
    revision_of(&servers.ask(Query::get(&probe_path(kind), JSON)).await?)
}

/// A new connection, and the answer to a probe on it. The watch cache at its other end is then up to date.
pub async fn dial_and_probe<'a>(
    server: &'a Server,
    kind: &Kind,
) -> Result<(Dedicated<'a>, Answer), Failure> {
    let dialed = timeout(DIAL_TIMEOUT, Dedicated::to(server)).await;
    let mut connection = dialed.context("it does not answer")??;
    let answer = probe(&mut connection, kind).await?;
    Ok((connection, answer))
}

pub async fn probe(connection: &mut Dedicated<'_>, kind: &Kind) -> Result<Answer, Failure> {
    let probing = async {
        let answer = connection.ask(Query::get(&probe_path(kind), JSON)).await?;
        // Behind a balancer, the process that has passed our health check may be another.
        if !answer.status.is_success()
            && !(connection.ask(Query::get("/readyz", "*/*")).await?.status).is_success()
        {
            return Err(Failure::Refused(anyhow!("it is not ready")));
        }
        Failure::unless_ok(answer.status, "list", connection.server).map(|()| answer)
    };
    (timeout(PROBE_TIMEOUT, probing).await).context("it does not answer")?
}

/// A probe that the watch cache answers with the revision that it has reached. A consistent one may be
/// answered by etcd instead.
pub fn watch_cache_probe_path(kind: &Kind) -> String {
    probe_path(kind) + "&resourceVersion=0"
}

pub async fn watch_cache_revision(
    connection: &mut Dedicated<'_>,
    kind: &Kind,
) -> Result<i64, Failure> {
    let path = watch_cache_probe_path(kind);
    let asking = timeout(PROBE_TIMEOUT, connection.ask(Query::get(&path, JSON)));
    Ok(revision_of(&asking.await.context("it does not answer")??)?)
}

/// Fails while the process at the end of `connection` may go by an earlier schema than `shape`.
pub async fn check_schema(
    connection: &mut Dedicated<'_>,
    kind: &Kind,
    shape: Option<&Shape>,
) -> Result<(), Failure> {
    if shape.is_some() {
        let published = timeout(CHECK_TIMEOUT, Shape::published_on(connection, kind)).await;
        if published.context("it does not answer")??.as_ref() != shape {
            return Err(Failure::Refused(anyhow!(
                "its OpenAPI document does not show the CRD's present schema"
            )));
        }
    }
    Ok(())
}

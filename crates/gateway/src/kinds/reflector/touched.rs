//! Gets the versions that some changes have replaced, by a list or one by one, whichever is cheaper.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, anyhow};
use http::StatusCode;
use hyper::body::Incoming;
use tokio::time::timeout;

use crate::Kind;
use crate::apiservers::{Dedicated, Query};
use crate::kinds::archive::list_path_of_one;
use crate::kinds::listing::list_on;
use crate::kinds::location::Failure;
use crate::kinds::wire::{Page, Wire};
use crate::showing::{Change, List};

/// A fetch costs kube-apiserver as much as 25 objects of a list, and each also takes a round trip.
const OBJECTS_PER_FETCH: u64 = 100;
/// A shorter list is quick in any case.
const LONG_LIST_OBJECTS: u64 = 10_000;
const FETCH_TIMEOUT: Duration = Duration::from_secs(10);

/// As [`list_on`], but it may leave out the objects that none of the `later` changes touches.
pub async fn list_touched(
    connection: &mut Dedicated<'_>,
    kind: &Kind,
    revision: i64,
    later: &[Change],
) -> Result<Option<List>, Failure> {
    let names = later
        .iter()
        .map(|it| (&it.version.namespace, &it.version.name));
    let names = BTreeSet::from_iter(names);
    let mut read = async |list: String| {
        let path = format!("{list}&resourceVersionMatch=Exact&resourceVersion={revision}");
        let reading = async {
            let Some(page) = open(connection, kind, &path, revision).await? else {
                return Ok(None);
            };
            Ok::<_, Failure>(Some((page.remaining, page.items().await?)))
        };
        (timeout(FETCH_TIMEOUT, reading).await).context("a list is late")?
    };
    let Some((objects, _)) = read(kind.list_path(None) + "?limit=1").await? else {
        return Ok(None);
    };
    // An empty answer is taken to mean that there was no such object, so each name must survive a selector.
    let are_plain = (names.iter()).all(|(_, name)| name.iter().all(u8::is_ascii_graphic));
    if !are_plain || objects < LONG_LIST_OBJECTS.max(names.len() as u64 * OBJECTS_PER_FETCH) {
        return list_on(connection, kind, revision, None).await;
    }
    let mut items = Vec::new();
    for (namespace, name) in names {
        let Some((_, found)) = read(list_path_of_one(kind, namespace, name)).await? else {
            return Ok(None);
        };
        items.extend(found);
    }
    Ok(Some(List { revision, items }))
}

/// `None` if etcd has compacted the revision.
async fn open(
    connection: &mut Dedicated<'_>,
    kind: &Kind,
    path: &str,
    revision: i64,
) -> Result<Option<Page<Incoming>>, Failure> {
    let response = connection.open(Query::get(path, kind.accept())).await?;
    if response.status() == StatusCode::GONE {
        return Ok(None);
    }
    Failure::unless_ok(response.status(), "list", connection.server)?;
    let page = Wire::new(response).page().await?;
    match page.revision == revision {
        true => Ok(Some(page)),
        false => Err(Failure::Refused(anyhow!("a list has another revision"))),
    }
}

//! Compares the events of a resource's watches, which all begin at one revision.

use std::time::Duration;

use anyhow::anyhow;
use futures::future::select_all;
use hyper::body::Incoming;
use tokio::time::{Instant, sleep, timeout_at};

use super::lists::Page;
use super::pairing::{Difference, Item, Pairing, Side};
use super::subject::{Failure, Subject, at};
use crate::kinds::{Event, Wire};

/// An event that only one side has sent for this long ends the comparison. That also bounds the memory.
const MAX_LAG: Duration = Duration::from_secs(30);
/// Servers end watches when they restart or move their clients.
const REOPEN_PAUSE: Duration = Duration::from_secs(1);

/// Returns how many events there were until `end`, which every cache gave alike.
pub async fn compare(subject: &Subject<'_>, end: Instant) -> Result<u64, Failure> {
    let first = subject.ask_apiserver("limit=1").await?;
    let mut agreed = Page::read(subject.apiserver, first).await?.revision;
    let mut count = 0;
    loop {
        let mut pairings = Vec::from_iter(subject.caches.iter().map(|_| Pairing::default()));
        let wires = open(subject, agreed).await?;
        let has_ended = follow(subject, wires, &mut pairings, end).await?;
        count += pairings.iter().map(|it| it.matched).min().unwrap_or(0);
        if has_ended {
            return Ok(count);
        }
        if Instant::now() > end + MAX_LAG {
            return Err(anyhow!("the watches kept breaking").into());
        }
        agreed = agreed.max(pairings.iter().map(Pairing::agreed).min().unwrap_or(0));
        sleep(REOPEN_PAUSE).await;
    }
}

/// The watch of each cache, and then kube-apiserver's.
async fn open(subject: &Subject<'_>, after: i64) -> anyhow::Result<Vec<Wire<Incoming>>> {
    let query = format!("watch=true&allowWatchBookmarks=true&resourceVersion={after}");
    let mut wires = Vec::new();
    for cache in &subject.caches {
        wires.push(Wire::new(subject.ask_cache(cache, &query).await?));
    }
    wires.push(Wire::new(subject.ask_apiserver(&query).await?));
    Ok(wires)
}

/// A kube-apiserver that is late has not contradicted the cache. Its watch stands still while its etcd does.
fn late(given_by: Side, item: &Item, cache: &str) -> Failure {
    let why = format!("only {given_by} gave {item} within {MAX_LAG:?}");
    match given_by {
        Side::ApiServer => Failure::Differs(cache.into(), Difference(why)),
        Side::Cache => Failure::Unverified(anyhow!(why)),
    }
}

/// Returns true once all that came before `end` has been matched, and false if a watch ends sooner.
async fn follow(
    subject: &Subject<'_>,
    mut wires: Vec<Wire<Incoming>>,
    pairings: &mut [Pairing],
    end: Instant,
) -> Result<bool, Failure> {
    loop {
        let unmatched = (pairings.iter().zip(&subject.caches))
            .filter_map(|(pairing, cache)| Some((pairing.first_unmatched()?, cache)))
            .min_by_key(|((_, item), _)| item.arrived)
            .filter(|((_, item), _)| item.arrived <= end);
        let deadline = unmatched.map_or(end, |((_, item), _)| item.arrived + MAX_LAG);
        let next = select_all(wires.iter_mut().map(|wire| Box::pin(wire.event())));
        let outcome = match Instant::now() < deadline {
            true => timeout_at(deadline, next).await.ok(),
            false => None,
        };
        let (event, source) = match (outcome, unmatched) {
            (Some((event, source, _)), _) => (event, source),
            (None, None) => return Ok(true),
            (None, Some(((side, item), cache))) => return Err(late(side, item, &cache.url)),
        };
        let server = subject.caches.get(source).unwrap_or(&subject.apiserver);
        let (through, item) = match event {
            // A revision may hold further events.
            Ok(Some(Event::Written(it))) => (it.revision - 1, Some(Item::new(it, false))),
            Ok(Some(Event::Deleted(it))) => (it.revision - 1, Some(Item::new(it, true))),
            Ok(Some(Event::Bookmark(revision))) => (revision, None),
            Ok(Some(Event::Failure(410))) => {
                return Err(anyhow!("{} called the watch too old", server.url).into());
            }
            Ok(Some(Event::Failure(_)) | None) | Err(_) => return Ok(false),
        };
        let (side, concerned) = match source < pairings.len() {
            true => (Side::Cache, source..source + 1),
            false => (Side::ApiServer, 0..pairings.len()),
        };
        for nth in concerned {
            let (pairing, at_cache) = (&mut pairings[nth], at(subject.caches[nth]));
            if let Some(item) = item.clone() {
                pairing.add(side, item).map_err(&at_cache)?;
            }
            pairing.complete(side, through).map_err(&at_cache)?;
        }
    }
}

#[test]
fn only_a_late_cache_is_a_difference() {
    let version = crate::Version {
        namespace: String::new(),
        name: "a".into(),
        revision: 5,
        object: "{}".into(),
    };
    let item = Item::new(version, false);
    assert!(matches!(
        late(Side::ApiServer, &item, "c"),
        Failure::Differs(..)
    ));
    assert!(matches!(
        late(Side::Cache, &item, "c"),
        Failure::Unverified(_)
    ));
}

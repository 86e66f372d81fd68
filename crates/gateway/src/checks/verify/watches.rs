//! Compares the events of a resource's watches, which all begin at one revision.

use std::time::Duration;

use anyhow::anyhow;
use futures::StreamExt;
use futures::future::select_all;
use futures::stream::{self, BoxStream};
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
/// What kube-apiserver sends so soon after a watch was opened again may be from before the end.
const REPLAY_TIME: Duration = Duration::from_secs(2);

/// The events of one watch. It ends at any failure of its connection.
type Watch = BoxStream<'static, Event>;

/// Returns how many events there were until `end`, which every cache gave alike.
pub async fn compare(subject: &Subject<'_>, end: Instant) -> Result<u64, Failure> {
    let first = subject.ask_apiserver("limit=1").await?;
    let start = Page::read(subject.apiserver, first).await?.revision;
    let servers = subject.caches.iter().chain([&subject.apiserver]);
    let urls = Vec::from_iter(servers.map(|it| &*it.url));
    compare_from(&urls, |after| open(subject, after), start, end).await
}

/// `urls`, and the watches that `open` gives, are those of each cache and then kube-apiserver's.
async fn compare_from<F: Future<Output = anyhow::Result<Vec<Watch>>>>(
    urls: &[&str],
    open: impl Fn(i64) -> F,
    mut agreed: i64,
    end: Instant,
) -> Result<u64, Failure> {
    let (mut count, mut due) = (0, Due { end, revision: 0 });
    let mut watches = open(agreed).await?;
    loop {
        let mut pairings = Vec::from_iter(urls[1..].iter().map(|_| Pairing::default()));
        let ended = follow(urls, watches, &mut pairings, agreed, &mut due).await?;
        count += pairings.iter().map(|it| it.matched).min().unwrap_or(0);
        let Some(url) = ended else {
            return Ok(count);
        };
        if Instant::now() > end + MAX_LAG {
            return Err(
                anyhow!("{url} kept ending its watch before the comparison was complete").into(),
            );
        }
        agreed = agreed.max(pairings.iter().map(Pairing::agreed).min().unwrap_or(0));
        sleep(REOPEN_PAUSE).await;
        watches = open(agreed).await?;
        due.end = end.max(Instant::now() + REPLAY_TIME);
    }
}

/// The events that have to be matched, however often the watches are opened again.
struct Due {
    /// Those that arrive until then are.
    end: Instant,
    /// The highest revision among those that have.
    revision: i64,
}

async fn open(subject: &Subject<'_>, after: i64) -> anyhow::Result<Vec<Watch>> {
    let query = format!("watch=true&allowWatchBookmarks=true&resourceVersion={after}");
    let mut responses = Vec::new();
    for cache in &subject.caches {
        responses.push(subject.ask_cache(cache, &query).await?);
    }
    responses.push(subject.ask_apiserver(&query).await?);
    let next = |mut wire: Wire<Incoming>| async { Some((wire.event().await.ok()??, wire)) };
    let watch = |response| stream::unfold(Wire::new(response), next).boxed();
    Ok(responses.into_iter().map(watch).collect())
}

/// A kube-apiserver that is late has not contradicted the cache. Its watch stands still while its etcd does.
fn late(given_by: Side, item: &Item, cache: &str) -> Failure {
    let why = format!("only {given_by} gave {item} within {MAX_LAG:?}");
    match given_by {
        Side::ApiServer => Failure::Differs(cache.into(), Difference(why)),
        Side::Cache => Failure::Unverified(anyhow!(why)),
    }
}

/// Follows watches that begin `after` a revision until all that is `due` has been matched. If one ends
/// sooner, it returns that server's URL.
async fn follow<'a>(
    urls: &[&'a str],
    mut watches: Vec<Watch>,
    pairings: &mut [Pairing],
    after: i64,
    due: &mut Due,
) -> Result<Option<&'a str>, Failure> {
    let mut newest = after;
    loop {
        let unmatched = (pairings.iter().zip(urls))
            .filter_map(|(pairing, cache)| Some((pairing.first_unmatched()?, cache)))
            .filter(|((_, item), _)| item.version.revision <= due.revision)
            .min_by_key(|((_, item), _)| item.arrived);
        let is_replayed = newest >= due.revision;
        let deadline = match unmatched {
            Some(((_, item), _)) => item.arrived + MAX_LAG,
            None if is_replayed => due.end,
            None => due.end + MAX_LAG,
        };
        let next = select_all(watches.iter_mut().map(StreamExt::next));
        let outcome = match Instant::now() < deadline {
            true => timeout_at(deadline, next).await.ok(),
            false => None,
        };
        let (event, source) = match (outcome, unmatched) {
            (Some((event, source, _)), _) => (event, source),
            (None, Some(((side, item), cache))) => return Err(late(side, item, cache)),
            (None, None) if is_replayed => return Ok(None),
            (None, None) => {
                return Err(anyhow!("no server gave revision {} again", due.revision).into());
            }
        };
        let (through, item) = match event {
            // A revision may hold further events.
            Some(Event::Written(it)) => (it.revision - 1, Some(Item::new(it, false))),
            Some(Event::Deleted(it)) => (it.revision - 1, Some(Item::new(it, true))),
            Some(Event::Bookmark(revision)) => (revision, None),
            Some(Event::Failure(410)) => {
                return Err(anyhow!("{} called the watch too old", urls[source]).into());
            }
            Some(Event::Failure(_)) | None => return Ok(Some(urls[source])),
        };
        if let Some(item) = &item {
            newest = newest.max(item.version.revision);
            if item.arrived <= due.end {
                due.revision = due.revision.max(item.version.revision);
            }
        }
        let (side, concerned) = match source < pairings.len() {
            true => (Side::Cache, source..source + 1),
            false => (Side::ApiServer, 0..pairings.len()),
        };
        for nth in concerned {
            let (pairing, at_cache) = (&mut pairings[nth], at(urls[nth]));
            if let Some(item) = item.clone() {
                pairing.add(side, item).map_err(&at_cache)?;
            }
            pairing.complete(side, through).map_err(&at_cache)?;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Version;

    fn version() -> Version {
        Version {
            namespace: String::new(),
            name: "a".into(),
            revision: 5,
            object: "{}".into(),
        }
    }

    #[test]
    fn only_a_late_cache_is_a_difference() {
        let item = Item::new(version(), false);
        assert!(matches!(
            late(Side::ApiServer, &item, "c"),
            Failure::Differs(..)
        ));
        assert!(matches!(
            late(Side::Cache, &item, "c"),
            Failure::Unverified(_)
        ));
    }

    /// Whether a cache passes that ends each watch after `lifetime`, and gives the only event from `recovery` on.
    async fn passes(lifetime: Duration, recovery: Duration) -> bool {
        let began = Instant::now();
        let open = |_| {
            let event = || Event::Written(version());
            let watch = |event: Option<Event>| stream::iter(event).chain(stream::pending());
            let cache = watch((began.elapsed() >= recovery).then(event));
            let cache = cache.take_until(sleep(lifetime)).boxed();
            std::future::ready(Ok(vec![cache, watch(Some(event())).boxed()]))
        };
        let end = began + Duration::from_secs(10);
        (compare_from(&["cache", "apiserver"], open, 1, end).await).is_ok()
    }

    #[tokio::test(start_paused = true)]
    async fn a_cache_that_keeps_ending_its_watch_passes_only_once_it_has_given_every_event() {
        for seconds in [0, 1, 3, 4, 10, 20] {
            assert!(!passes(Duration::from_secs(seconds), Duration::MAX).await);
        }
        for recovery in [0, 5, 20].map(Duration::from_secs) {
            assert!(passes(Duration::from_secs(4), recovery).await);
        }
    }
}

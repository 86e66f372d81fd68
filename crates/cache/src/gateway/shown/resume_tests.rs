//! Resumes from before a kind's window, while what is known of that time changes.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use clap::Parser;
use futures::stream::BoxStream;
use futures::{StreamExt, poll};
use tidemark_gateway::{Archive, Replayed, Unfetched, Version};
use tidemark_history::{History, HistoryId, KeyRange, Revision};
use tidemark_kube::{Catalog, Definition};
use tidemark_mirror::source::Refusal;
use tidemark_mirror::{Era, Index};
use tidemark_net::Security;

use super::Shown;
use super::admit::Admitter;
use super::matcher::Matcher;
use super::past::{self, MAX_FAILED_GAPS, Past, Sources, Witness};
use super::quiet::Quiet;
use crate::{Cache, Settings};

/// The empty window of an abandoned history would pass for a quiet one, and the watch would stay
/// open on a history that nothing writes.
#[tokio::test]
async fn a_resume_is_told_to_retry_if_its_history_is_abandoned_while_it_reaches_back() {
    let retry = Refusal::NotYet("the cache is listing this kind again");
    for (is_abandoned, expected) in [(false, None), (true, Some(retry))] {
        let pods = || Catalog::of("/registry", Definition::built_in("", "pods").cloned()).unwrap();
        let settings = Settings::parse_from(["cache", "--upstream", "http://127.0.0.1:1"]);
        let (cache, _) = Cache::new(settings, pods(), Security::default().dialer(), 0).unwrap();
        let (shown, history) = Shown::new(cache.mirror.clone().unwrap(), pods());
        let catalog = shown.replica.catalog.clone();
        let mut index = Index::assemble(catalog.clone(), Vec::new());
        index.era = Era::FIRST;
        let mirror = History::without_state(HistoryId(1), Revision(10), index);
        let mut matcher = Matcher::new(history, Admitter { catalog }, mirror.draft(), Revision(10));
        (shown.replica.reach)
            .send_modify(|it| (it.floor, it.quiet_from) = (Revision(10), Revision(3)));

        let mut resume = pin!(shown.back_to(shown.replica.history.view(), Revision(4)));
        assert!(poll!(&mut resume).is_pending());
        assert_eq!(*shown.replica.wanted_past.lock(), Some(Revision(4)));
        if is_abandoned {
            shown.end();
            matcher.window.abandon();
        } else {
            shown
                .replica
                .reach
                .send_modify(|it| it.lowest = Revision(10));
        }
        assert_eq!(resume.await.err(), expected);
    }
}

/// A kube-apiserver that started at revision 5, and has had no event up to 10.
struct StartedAtFive;

impl tidemark_gateway::WatchCache for StartedAtFive {
    fn replay(&self, revision: i64, _: Option<i64>) -> BoxStream<'static, Replayed> {
        let answer = match revision < 5 {
            true => Replayed::TooOld,
            false => Replayed::Through(10),
        };
        futures::stream::iter([answer]).boxed()
    }
}

#[async_trait::async_trait]
impl Archive for StartedAtFive {
    async fn refuses_resume_at(&self, _: i64) -> Option<bool> {
        Some(false)
    }

    async fn fetch(&self, _: &str, _: &[u8], _: i64) -> Result<Version, Unfetched> {
        unreachable!("a quiet past needs no version")
    }
}

/// What one watcher's look back finds out is used for every other watcher of the kind.
#[tokio::test]
async fn the_revision_that_a_second_replay_skips_may_hold_an_event() {
    let found = past::at_apiserver(Arc::new(StartedAtFive), Revision(4), Revision(10)).await;
    let Past::Remembered { floor, revisions } = found else {
        panic!("the second replay is not believed");
    };
    assert_eq!((floor, &revisions[..]), (Revision(4), &[Revision(5)][..]));
    // Nobody has seen revision 5, so no later look back may make the quiet time reach past it.
    let mut quiet = Quiet::after(Revision(10));
    quiet.note_older(floor, revisions.into_iter());
    quiet.note_older(Revision(1), std::iter::empty());
    assert_eq!(quiet.from, Revision(5));
}

/// A kube-apiserver whose connection is reset.
struct Reset;

impl tidemark_gateway::WatchCache for Reset {
    fn replay(&self, _: i64, _: Option<i64>) -> BoxStream<'static, Replayed> {
        futures::stream::empty().boxed()
    }
}

#[tokio::test]
async fn a_look_back_that_breaks_off_finds_nothing_forgotten() {
    let found = past::at_apiserver(Arc::new(Reset), Revision(4), Revision(10)).await;
    assert!(matches!(found, Past::Unanswered));
}

#[tokio::test]
async fn a_failed_read_of_a_gap_ends_the_past_only_if_it_keeps_failing() {
    let listener = Security::default()
        .bind("127.0.0.1:0")
        .unwrap()
        .open_to_all();
    let upstream = format!("http://{}", listener.local_addr());
    let aborted = || async { tonic::Status::aborted("it fails").into_http::<axum::body::Body>() };
    let routes = axum::Router::new().fallback(aborted);
    tokio::spawn(tidemark_net::serve(listener, routes, Default::default()));
    let pods = || Catalog::of("/registry", Definition::built_in("", "pods").cloned()).unwrap();
    let settings = Settings::parse_from(["cache", "--upstream", &upstream]);
    let (cache, _) = Cache::new(settings, pods(), Security::default().dialer(), 0).unwrap();
    let sources = Sources {
        mirror: cache.mirror.clone().unwrap(),
        archive: Arc::new(StartedAtFive),
        admitter: Admitter {
            catalog: pods().into(),
        },
        keys: KeyRange::prefix(b"/registry/pods/"),
        is_shown_by_watches: true,
        long_past: None,
        peers: None,
        note: None,
        failed_gaps: Arc::default(),
    };
    for expected in [None, Some(Witness::Gap)] {
        let [lowest, wanted, through] = [1, 4, 10].map(Revision);
        let asking = (sources.clone()).ask(Witness::Gap, lowest, wanted, through, 1 << 20);
        let Past::Named {
            floor, exhausted, ..
        } = asking.await
        else {
            panic!("what was read is not kept");
        };
        assert_eq!((floor, exhausted), (through, expected));
        sources.failed_gaps.store(MAX_FAILED_GAPS, Relaxed);
    }
}

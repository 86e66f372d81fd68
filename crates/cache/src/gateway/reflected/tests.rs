//! Follows a model of kube-apiserver, in which each tenth revision writes one of three pods.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures::StreamExt;
use futures::stream::BoxStream;
use tidemark_gateway::{
    Change, Ending, List, News, Reflection, Replayed, Unfetched, Upstream, Version, WatchCache,
};
use tidemark_history::Revision;
use tidemark_kube::{Definition, Read, Request};
use tidemark_mirror::source::{Age, Past, Refusal, Source};
use tidemark_replica::Validity;
use tokio::sync::mpsc;
use tokio::task::JoinHandle;

use super::follower::follow;
use super::source::Reflected;
use super::writer::Writer;
use crate::gateway::memory::catalog_of;
use crate::gateway::shown::Admitter;

const START: i64 = 1000;

#[derive(Default)]
struct Model {
    remembers_from: i64,
    compacted_below: i64,
    lacks_bookmarks: bool,
    is_lagging: bool,
    lists: AtomicUsize,
}

fn version(name: i64, revision: i64) -> Version {
    let object = format!(
        r#"{{"metadata":{{"name":"p{name}","namespace":"a","resourceVersion":"{revision}"}}}}"#
    );
    Version {
        namespace: "a".into(),
        name: format!("p{name}").into(),
        revision,
        object: object.into(),
    }
}

fn written(name: i64, revision: i64) -> Replayed {
    Replayed::Change(Change {
        version: version(name, revision),
        is_deletion: false,
    })
}

fn list(revision: i64) -> List {
    let items = (revision / 10 - 2..=revision / 10)
        .map(|nth| version(nth % 3, nth * 10))
        .collect();
    List { revision, items }
}

impl WatchCache for Model {
    fn replay(&self, after: i64, _: Option<i64>) -> BoxStream<'static, Replayed> {
        if self.lacks_bookmarks {
            return futures::stream::pending().boxed();
        }
        let refusal = (after < self.remembers_from).then_some(Replayed::TooOld);
        let changes = (after / 10 + 1..=START / 10).map(|nth| written(nth % 3, nth * 10));
        futures::stream::iter(
            refusal
                .into_iter()
                .chain(changes)
                .chain([Replayed::Through(START)]),
        )
        .boxed()
    }
}

#[async_trait::async_trait]
impl Upstream for Model {
    async fn list_at(&self, revision: i64, _: &[Change]) -> Result<List, Unfetched> {
        self.lists.fetch_add(1, Relaxed);
        (revision >= self.compacted_below)
            .then(|| list(revision))
            .ok_or(Unfetched::Compacted)
    }

    fn unanswered_replays(&self) -> u64 {
        0
    }

    fn lacks_bookmarks(&self) -> bool {
        self.lacks_bookmarks
    }

    fn is_lagging(&self) -> bool {
        self.is_lagging
    }

    async fn pass_barrier(&self) -> Option<i64> {
        None
    }

    async fn flush(&self) {}

    fn list_if_stuck_in(&self, _: i64) {}
}

struct Followed {
    kind: Arc<Reflected>,
    model: Arc<Model>,
    read: Read,
    news: mpsc::Sender<News>,
    ending: JoinHandle<Ending>,
}

impl Followed {
    fn new(model: Model, defined_at: i64) -> Self {
        let pods = Definition::built_in("", "pods").cloned();
        let catalog = Arc::new(catalog_of("/registry/", pods.into_iter()).unwrap());
        let Ok(Request::Read(read)) = Request::parse(&catalog, "GET", "/api/v1/pods", "", "")
        else {
            panic!("it is a list");
        };
        let (writer, model, (sender, news)) = (
            Writer::new(Admitter { catalog }),
            Arc::new(model),
            mpsc::channel(8),
        );
        sender.try_send(News::Listed(list(START))).unwrap();
        let kind = Reflected::new(
            &writer,
            Some(model.clone()),
            Revision(defined_at),
            Arc::default(),
        );
        let reflection = Reflection {
            start: START,
            defined_at,
            minor_release: None,
            news,
            room: Default::default(),
            upstream: model.clone(),
        };
        let settings = <crate::Settings as clap::Parser>::parse_from(["cache"]).mirror;
        let ending = tokio::spawn(follow(kind.clone(), writer, reflection, settings));
        Self {
            kind,
            model,
            read,
            news: sender,
            ending,
        }
    }

    /// The revision of each event after `from`, and of the version that it replaced.
    async fn resume(&self, from: i64) -> Option<Vec<(i64, i64)>> {
        let past = past_of_resume(from);
        let view = self.kind.changes(&self.read, Some(past)).await.unwrap();
        let events = view.events(Revision(from), view.revision());
        let events = events.map(|it| (it.revision.0, it.previous.as_ref().unwrap().mod_revision.0));
        (view.floor.0 <= from).then(|| events.collect())
    }
}

fn all_after(from: i64) -> Option<Vec<(i64, i64)>> {
    Some(
        (from / 10 + 1..=START / 10)
            .map(|nth| (nth * 10, nth * 10 - 30))
            .collect(),
    )
}

fn past_of_resume(from: i64) -> Past {
    let from = Validity::default().check(Revision(from)).unwrap();
    Past::new(from.before_its_events(), false)
}

#[tokio::test]
async fn a_fleet_that_resumes_one_by_one_costs_one_more_list() {
    let followed = Followed::new(Model::default(), 0);
    for from in [800, 790, 805, 720] {
        assert_eq!(followed.resume(from).await, all_after(from));
    }
    assert_eq!(followed.model.lists.load(Relaxed), 1);
}

#[tokio::test]
async fn a_revision_that_is_too_old_keeps_no_other_from_resuming() {
    let followed = Followed::new(
        Model {
            remembers_from: 899,
            ..Model::default()
        },
        0,
    );
    let resumes = tokio::join!(
        followed.resume(50),
        followed.resume(900),
        followed.resume(880)
    );
    assert_eq!(resumes, (None, all_after(900), None));
}

#[tokio::test]
async fn nobody_resumes_from_before_a_definition_or_without_the_replaced_versions() {
    let redefined = Followed::new(Model::default(), 900);
    assert_eq!(redefined.resume(905).await, all_after(905));
    assert_eq!(redefined.resume(899).await, None);
    let compacted = Followed::new(
        Model {
            compacted_below: 950,
            ..Model::default()
        },
        0,
    );
    assert_eq!(compacted.resume(900).await, None);
    assert_eq!(compacted.resume(960).await, all_after(960));
}

#[tokio::test]
async fn a_read_that_is_not_proven_is_left_to_kube_apiserver() {
    let Followed {
        kind, news: _news, ..
    } = Followed::new(Model::default(), 0);
    assert!(kind.position(Age::Any).await.is_ok());
    assert_eq!(kind.position(Age::Fresh).await.err(), Some(Refusal::PassOn));
}

#[tokio::test]
async fn a_large_kind_is_not_left_to_a_kube_apiserver_whose_watch_cache_lags() {
    for (is_lagging, added, is_passed_on) in [
        (true, 0, true),
        (false, 10_000, true),
        (true, 10_000, false),
    ] {
        let model = Model {
            is_lagging,
            ..Model::default()
        };
        let Followed { kind, news, .. } = Followed::new(model, 0);
        for nth in 1..=added {
            news.send(News::Watched(written(nth + 3, START + nth)))
                .await
                .unwrap();
        }
        kind.history
            .wait_until(|it| it.revision().0 == START + added)
            .await;
        let refusal = kind.position(Age::Fresh).await.err().unwrap();
        assert_eq!(refusal == Refusal::PassOn, is_passed_on);
    }
}

#[tokio::test]
async fn a_resume_that_waits_in_vain_for_a_bookmark_is_left_to_kube_apiserver() {
    let model = Model {
        lacks_bookmarks: true,
        ..Model::default()
    };
    let followed = Followed::new(model, 900);
    let refusal = async |from: i64| {
        let past = past_of_resume(from);
        followed
            .kind
            .changes(&followed.read, Some(past))
            .await
            .err()
    };
    assert_eq!(refusal(950).await, Some(Refusal::PassOn));
    assert_eq!(refusal(899).await, None, "it is too old for the definition");
}

#[tokio::test]
async fn a_second_change_of_a_published_revision_ends_every_watch() {
    let Followed {
        kind,
        read,
        news,
        ending,
        ..
    } = Followed::new(Model::default(), 0);
    news.send(News::Watched(written(0, 1010))).await.unwrap();
    let view = kind.history.wait_until(|it| it.revision().0 == 1010).await;
    let mut watch = kind.follow(&view, &read, view.revision());
    news.send(News::Watched(written(1, 1010))).await.unwrap();
    assert_eq!(ending.await.unwrap(), Ending::Broken);
    assert!(
        watch
            .read_through(Revision(i64::MAX), |_| tidemark_history::Flow::More)
            .is_err()
    );
}

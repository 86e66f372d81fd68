//! Takes a kind from one build of kube-apiserver to the next, and finds out whether it is
//! [exempt](crate::exemption) from the relist at the end of the upgrade.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use tidemark_kube::Definition;
use tidemark_net::next_beat;
use tidemark_net::threads::run_pooled;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use super::Shared;
use super::defaults::{minor_in, release_in};
use super::listing::list;
use super::location::Failure;
use crate::apiservers::{Pinned, Server};
use crate::exemption::{
    Comparison, Digest, Exemption, FormsNote, Removal, ShownForms, Verdict, note_shown_forms,
};
use crate::floor::defaults_in;
use crate::memory::current_state;
use crate::{Kind, List, State};

/// How long after the cache's start forwarded reads wait for the first names.
const FIRST_NAMES_PATIENCE: Duration = Duration::from_secs(3);
const NAMING_INTERVAL: Duration = Duration::from_secs(1);
const NAMING_TIMEOUT: Duration = Duration::from_secs(10);
/// Between two notes of a kind while several builds run, besides so many times as long as the last one took.
const NOTE_INTERVAL: Duration = Duration::from_secs(5);
const NOTE_REST_FACTOR: u32 = 20;
/// The kind's readers may be waiting, but their own lists would take longer.
const LIST_TIMEOUT: Duration = Duration::from_secs(30);
const LIST_ATTEMPTS: usize = 4;
const LIST_PAUSE: Duration = Duration::from_millis(250);

/// Asks each ready process for its defaults ahead of need, so that kinds and forwarded reads can choose among them.
pub async fn keep_naming(shared: &Shared) {
    if shared.servers.all().count() == 1 {
        return;
    }
    let each = shared.servers.all().map(|it| keep_naming_one(shared, it));
    let giving_up = async {
        sleep(FIRST_NAMES_PATIENCE).await;
        shared.servers.all().for_each(|it| it.was_named.cancel());
    };
    tokio::join!(join_all(Vec::from_iter(each)), giving_up);
}

async fn keep_naming_one(shared: &Shared, server: &Server) -> Infallible {
    let ask = async || {
        let process = Pinned::to(&shared.servers, server).await.ok()?;
        let name = shared.defaults.of(&process).await.ok()?;
        Some(defaults_in(&*current_state(&*shared.memory).await).contains(&name))
    };
    let mut reports = shared.servers.reports.subscribe();
    loop {
        let is_recorded = match server.is_ready.load(Relaxed) {
            true => timeout(NAMING_TIMEOUT, ask()).await.unwrap_or(None),
            false => None,
        };
        (server.has_recorded_defaults).store(is_recorded == Some(true), Relaxed);
        if is_recorded.is_some() {
            server.was_named.cancel();
        }
        _ = timeout_at(next_beat(NAMING_INTERVAL), reports.changed()).await;
    }
}

/// The servers in the order in which a kind should try them. It stays with the defaults that it `held`
/// for as long as a ready server has those, and a new kind joins the other caches. So its watches end
/// once in an upgrade, and the old build is noted up to its last process.
pub async fn servers_in_order(shared: &Shared, held: Option<String>) -> Vec<&Server> {
    let releases = shared.servers.by_version();
    let wanted = match held {
        Some(name) => BTreeSet::from([name]),
        None if releases.len() > 1 => defaults_in(&*current_state(&*shared.memory).await),
        None => BTreeSet::new(),
    };
    let reports = shared.servers.reports.borrow().clone();
    let may_have = |server: &Server, name: &String| {
        let release = (reports.iter().find(|it| it.url == server.url)).map(|it| &*it.version);
        let known = shared.defaults.last_known_at(server);
        let known = known.filter(|it| Some(release_in(it)) == release);
        release == Some(release_in(name)) && known.is_none_or(|it| it == *name)
    };
    let mut servers = Vec::from_iter(shared.servers.in_turn());
    servers.sort_by_cached_key(|server| {
        !(server.is_ready.load(Relaxed) && wanted.iter().any(|name| may_have(server, name)))
    });
    servers
}

/// Notes how the kind has been shown up to now. It keeps the `hold` on those defaults meanwhile, so that
/// the note is there when they are removed.
pub fn leave(shared: &Shared, kind: &Kind, hold: impl Send + 'static) {
    let (memory, kind) = (shared.memory.clone(), kind.name());
    let hashing = memory.shown_forms(&kind);
    tokio::spawn(async move {
        note_shown_forms(&*memory, &kind, hashing).await;
        drop(hold);
    });
}

/// Whether the record has the defaults of several builds.
pub fn is_under_way(shared: &Shared) -> bool {
    (shared.memory.last_state()).is_some_and(|it| defaults_in(&*it).len() > 1)
}

/// Notes the kind now and then during an upgrade, in case the last cache with the defaults `name` crashes.
pub async fn keep_noting(shared: &Shared, kind: &Kind, name: &str) -> Infallible {
    let (memory, kind) = (&*shared.memory, kind.name());
    let noted = || {
        Some(
            *FormsNote::in_state(&*memory.last_state()?, &kind)
                .shown
                .get(name)?,
        )
    };
    let mut last_noted = None;
    loop {
        sleep_until(next_beat(NOTE_INTERVAL)).await;
        // One cache will do, and the first to have written goes on.
        if is_under_way(shared) && std::mem::replace(&mut last_noted, noted()) == last_noted {
            let began = Instant::now();
            note_shown_forms(memory, &kind, memory.shown_forms(&kind)).await;
            last_noted = noted();
            sleep(began.elapsed() * NOTE_REST_FACTOR).await;
        }
    }
}

/// Compares old builds with one process of the build that shows a kind now.
pub struct Judge<'a> {
    pub shared: &'a Shared,
    pub kind: &'a Kind,
    pub source: &'a Pinned,
    /// The name of its defaults.
    pub name: &'a str,
}

impl Judge<'_> {
    /// Does the slow part of the coming verdict on the defaults `old`, while no reader waits for it.
    pub async fn prepare(&self, old: &[String], since: i64) {
        for old in old {
            self.equal_through(old, since..i64::MAX).await;
        }
    }

    /// The verdict on the last removal, for a kind that has had its definition since `defined_at`.
    pub async fn verdict(&self, removed_at: i64, defined_at: i64) -> Verdict {
        let exemption = async {
            let Removal { removed, previous } =
                Removal::at(&*self.shared.memory.last_state()?, removed_at)?;
            let (from, mut through) = (previous, removed_at);
            for old in &removed {
                let of_use = from.max(defined_at)..removed_at;
                through = through.min(self.equal_through(old, of_use).await?);
            }
            Some(Exemption { from, through })
        };
        Verdict {
            removed_at,
            exemption: exemption.await,
        }
    }

    /// The revision of the note about `old`, if that is `of_use` and a build in the record shows the same.
    async fn equal_through(&self, old: &str, of_use: Range<i64>) -> Option<i64> {
        let (memory, kind) = (&*self.shared.memory, self.kind.name());
        let (note, recorded) = {
            let state = memory.last_state()?;
            (FormsNote::in_state(&*state, &kind), defaults_in(&*state))
        };
        let forms = *(note.shown.get(old)).filter(|it| of_use.contains(&it.revision))?;
        if let Some(known) = (note.comparison(old)).filter(|it| recorded.contains(&it.with)) {
            return known.are_equal.then_some(forms.revision);
        }
        let are_equal = is_json_alike(self.kind, old, self.name) && self.shows(forms).await?;
        let (resource, revision) = (&kind.0, forms.revision);
        tracing::info!(
            resource,
            revision,
            are_equal,
            "compared a kind with kube-apiserver's earlier build"
        );
        let comparison = Comparison {
            with: self.name.into(),
            revision,
            are_equal,
        };
        let enter = |note: &mut FormsNote, _: &dyn State| {
            let rank = |it: &Comparison| (it.revision, it.are_equal);
            if note.compared.get(old).map(rank) < Some(rank(&comparison)) {
                note.compared.insert(old.into(), comparison.clone());
            }
        };
        FormsNote::amend(memory, &kind, enter).await;
        are_equal.then_some(revision)
    }

    /// Whether the process lists just these forms. `None` if it does not answer, since another may.
    async fn shows(&self, forms: ShownForms) -> Option<bool> {
        let mut is_refused = false;
        for _ in 0..LIST_ATTEMPTS {
            let listing = list(
                self.kind,
                self.source,
                Some(forms.revision),
                false,
                Vec::new,
            );
            match timeout(LIST_TIMEOUT, listing).await.ok()? {
                Ok(List { items, .. }) => {
                    let each = items.into_iter().map(|it| Digest::of(&it.object));
                    let digest: Digest = run_pooled(async move { each.sum() }).await;
                    return Some(digest == forms.digest);
                }
                Err(failure) => is_refused = !matches!(failure, Failure::Unanswered(_)),
            }
            sleep(LIST_PAUSE).await;
        }
        is_refused.then_some(false)
    }
}

/// The digests are of protobuf where a kind has that, and some releases make other JSON of the same.
fn is_json_alike(kind: &Kind, old: &str, new: &str) -> bool {
    let definition = Definition::built_in(&kind.group, &kind.plural);
    definition.is_none_or(|definition| {
        let [old, new] = [old, new].map(|it| Some(definition.former_nulls_in(minor_in(it)?)));
        !definition.differs_by_release() || old.is_some() && old == new
    })
}

#[test]
fn json_is_alike_unless_a_release_in_between_has_dropped_a_null() {
    let kind = |plural: &str| Kind {
        plural: plural.into(),
        ..Kind::default()
    };
    let is_alike = |plural, old, new| is_json_alike(&kind(plural), old, new);
    assert!(is_alike("pods", "v1.34.1 as 1.34", "v1.37.0-x.1 as 1.37"));
    assert!(!is_alike("pods", "v1.33.1 as 1.33", "v1.34.0 as 1.34"));
    assert!(!is_alike("pods", "custom as .", "other as ."));
    assert!(is_alike("secrets", "v1.33.1 as 1.33", "v1.34.0 as 1.34"));
}

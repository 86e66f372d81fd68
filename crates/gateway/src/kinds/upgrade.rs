//! Takes a kind from one build of kube-apiserver to the next, and finds out whether it is
//! [exempt](crate::exemption) from the relist at the end of the upgrade.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tidemark_kube::Definition;
use tidemark_net::threads::run_pooled;
use tokio::time::{Instant, sleep, timeout};

use super::Shared;
use super::defaults::{minor_in, release_in};
use super::listing::list;
use crate::Kind;
use crate::apiservers::{Pinned, Server};
use crate::exemption::{Digest, FormsNote, Removal, ShownForms, Verdict, note_shown_forms};
use crate::floor::{defaults_in, defaults_since};
use crate::memory::current_state;

/// How long the other kinds and caches have to leave a build, after the last kind of this cache that did.
const REMOVAL_PATIENCE: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The kind's readers wait meanwhile, but their own lists would take longer.
const LIST_TIMEOUT: Duration = Duration::from_secs(30);
const LIST_ATTEMPTS: usize = 4;
const LIST_PAUSE: Duration = Duration::from_millis(250);

/// What a kind is exempt from.
pub struct Exemption {
    /// A watch may resume from this revision on.
    pub from: i64,
    /// See [`Defaults::compared_through`](crate::Defaults::compared_through).
    pub compared_through: i64,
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

/// Call before the kind lets go of the defaults `name`, so that its note is there when they are removed.
pub async fn leave(shared: &Shared, kind: &Kind, name: String) {
    note_shown_forms(&*shared.memory, &kind.name()).await;
    *shared.defaults.last_left.lock() = Some((name, Instant::now()));
}

/// Waits a little for the defaults that the cache has just left to be removed, and returns whether the
/// record has had a removal after `since`. A history that began before that would end its watches once
/// more, and would take them past the revision up to which the builds can be compared.
pub async fn is_removal_coming(shared: &Shared, since: i64) -> bool {
    loop {
        let left = shared.defaults.last_left.lock().clone();
        let Some(((name, left_at), state)) = left.zip(shared.memory.last_state()) else {
            return false;
        };
        if defaults_since(&*state).is_some_and(|it| it > since) {
            return true;
        } else if left_at.elapsed() > REMOVAL_PATIENCE || !defaults_in(&*state).contains(&name) {
            return false;
        }
        drop(state);
        sleep(POLL_INTERVAL).await;
    }
}

/// Whether watches may get across the removal at `removed_at`, in a history that `source` shows with the
/// defaults `name`. The kind has had its present definition since `defined_at`.
pub async fn exemption(
    shared: &Shared,
    kind: &Kind,
    (source, name): (&Pinned, &str),
    removed_at: i64,
    defined_at: i64,
) -> Option<Exemption> {
    (defined_at < removed_at).then_some(())?;
    let (removal, note) = {
        let state = shared.memory.last_state()?;
        let note = FormsNote::in_state(&*state, &kind.name());
        (Removal::at(&*state, removed_at)?, note)
    };
    let from = removal.previous;
    let is_about_it = |verdict: &Verdict| verdict.removed_at == removed_at;
    let compared_through = match note.verdict.filter(is_about_it) {
        Some(verdict) => verdict.equal_through,
        None => {
            let is_of_use = |it: &ShownForms| (from..removed_at).contains(&it.revision);
            let noted = |old: &String| note.shown.get(old).copied().filter(is_of_use);
            let noted: Vec<_> = removal.removed.iter().map(noted).collect::<Option<_>>()?;
            let is_json_alike = (removal.removed.iter()).all(|old| is_json_alike(kind, old, name));
            let are_equal = is_json_alike && shows_all(kind, source, &noted).await?;
            let verdict = Verdict {
                old: removal.removed,
                new: name.into(),
                from,
                removed_at,
                equal_through: (noted.iter().map(|it| it.revision).min()).filter(|_| are_equal),
            };
            record(shared, kind, &verdict).await;
            verdict.equal_through
        }
    };
    // An earlier comparison says nothing of the present definition.
    let compared_through = compared_through.filter(|it| *it >= defined_at)?;
    Some(Exemption {
        from,
        compared_through,
    })
}

async fn record(shared: &Shared, kind: &Kind, verdict: &Verdict) {
    let (resource, through) = (kind.resource(), verdict.equal_through);
    match through {
        Some(through) => tracing::info!(
            resource,
            through,
            "kube-apiserver's new build shows a kind as the old one did, so its informers resume"
        ),
        None => tracing::info!(
            resource,
            "kube-apiserver's new build may show a kind otherwise, so its informers list again"
        ),
    }
    let enter = |note: &mut FormsNote, _: &dyn crate::State| {
        let rank = |it: &Verdict| (it.removed_at, it.equal_through);
        if note.verdict.as_ref().map(rank) < Some(rank(verdict)) {
            note.verdict = Some(verdict.clone());
        }
    };
    FormsNote::amend(&*shared.memory, &kind.name(), enter).await;
}

/// The digests are of protobuf where a kind has that, and some releases make other JSON of the same.
fn is_json_alike(kind: &Kind, old: &str, new: &str) -> bool {
    let definition = Definition::built_in(&kind.group, &kind.plural);
    definition.is_none_or(|definition| {
        let [old, new] = [old, new].map(|it| Some(definition.former_nulls_in(minor_in(it)?)));
        !definition.differs_by_release() || old.is_some() && old == new
    })
}

/// Whether `source` is found to show the kind just as was `noted`. `None` if that takes too long.
async fn shows_all(kind: &Kind, source: &Pinned, noted: &[ShownForms]) -> Option<bool> {
    for forms in noted {
        let digest = timeout(LIST_TIMEOUT, digest_at(kind, source, forms.revision));
        if digest.await.ok()? != Some(forms.digest) {
            return Some(false);
        }
    }
    Some(true)
}

/// `None` if `source` keeps failing to list that revision, as it does once the store has compacted it.
async fn digest_at(kind: &Kind, source: &Pinned, revision: i64) -> Option<Digest> {
    for _ in 0..LIST_ATTEMPTS {
        if let Ok(list) = list(kind, source, Some(revision)).await {
            let hashing = async move { list.items.iter().map(|it| Digest::of(&it.object)).sum() };
            return Some(run_pooled(hashing).await);
        }
        sleep(LIST_PAUSE).await;
    }
    None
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

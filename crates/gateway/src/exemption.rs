//! The store's notes by which a kind's watches get across the end of an upgrade of kube-apiserver.
//!
//! The record of defaults ends every watch when a build is removed from it. A kind is exempt if the
//! remaining build shows its objects in the same bytes. journal/upgrade-exemptions.md has the argument.
//!
//! The keys start with that of the record, so a right to its keys covers them. They bear the version of
//! their format, and one that cannot be read counts as absent, which only makes informers list again.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::Sum;
use std::sync::atomic::{AtomicI64, Ordering::SeqCst};
use std::time::Duration;

use aws_lc_rs::digest::{SHA256, digest};
use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};
use tidemark_kube::own_keys::OWN_NAME;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::floor::{defaults_in, defaults_since, write_own_key};
use crate::{KindName, Memory, State};

/// A note that is not written in this time is given up, since the end of the upgrade waits for it.
const NOTE_PATIENCE: Duration = Duration::from_secs(10);

/// Stands for a set of objects, each as an item of kube-apiserver's list.
///
/// It is the sum of their hashes, so their order does not matter. An object's bytes hold its name and
/// revision, and a random uid, which keeps a reader of the note from guessing a secret.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Digest(u128);

impl Digest {
    /// That of one object, in JSON or in protobuf without an envelope.
    pub fn of(object: &[u8]) -> Self {
        let hash = digest(&SHA256, object);
        let half = hash.as_ref().first_chunk().expect("it has 32 bytes");
        Self(u128::from_be_bytes(*half))
    }
}

impl Sum for Digest {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        Self(parts.fold(0, |sum, part| sum.wrapping_add(part.0)))
    }
}

impl From<Digest> for String {
    fn from(digest: Digest) -> Self {
        format!("{:032x}", digest.0)
    }
}

impl TryFrom<String> for Digest {
    type Error = std::num::ParseIntError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        u128::from_str_radix(&text, 16).map(Self)
    }
}

/// All of a kind's objects at one revision, as one build shows them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShownForms {
    /// The revision.
    pub revision: i64,
    /// That of the objects.
    pub digest: Digest,
}

/// What the last removal took out of the record of defaults. The same transaction writes it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Removal {
    /// The names of the defaults.
    pub removed: BTreeSet<String>,
    /// The revision of the removal before it, or zero.
    pub previous: i64,
}

impl Removal {
    /// Below the root of all keys.
    pub fn key() -> String {
        format!("{OWN_NAME}defaults-v1-removal")
    }

    /// The removal at `revision`, unless a cache of 0.7.0 has made that, or there has been a later one.
    pub(crate) fn at(state: &dyn State, revision: i64) -> Option<Self> {
        let key = Self::key();
        (state.revision_of(&key)? == revision).then_some(())?;
        serde_json::from_slice(&state.value(&key)?).ok()
    }
}

/// What came of comparing an old build's [`ShownForms`] with another build's list.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Comparison {
    /// The name of the other build's defaults.
    pub with: String,
    pub revision: i64,
    /// It is false too if the revision could not be listed.
    pub are_equal: bool,
}

/// What the store has noted of one kind in one version, in JSON. Both maps are by the name of the old defaults.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormsNote {
    pub(crate) shown: BTreeMap<String, ShownForms>,
    pub(crate) compared: BTreeMap<String, Comparison>,
}

impl FormsNote {
    /// Below the root of all keys.
    pub fn key((resource, version): &KindName) -> String {
        format!("{OWN_NAME}defaults-v1-forms-{version}-{resource}")
    }

    /// A damaged one is empty.
    pub fn decode(value: &[u8]) -> Self {
        serde_json::from_slice(value).unwrap_or_default()
    }

    /// Those of the defaults that can be compared.
    pub fn names(&self) -> impl Iterator<Item = &String> {
        self.shown.keys()
    }

    /// Whether the defaults `old` have been noted from `since` on, and nobody has compared that note.
    pub fn awaits_comparison(&self, old: &str, since: i64) -> bool {
        self.shown.get(old).is_some_and(|it| it.revision >= since) && self.comparison(old).is_none()
    }

    pub(crate) fn comparison(&self, old: &str) -> Option<&Comparison> {
        let noted = self.shown.get(old)?;
        (self.compared.get(old)).filter(|it| it.revision == noted.revision)
    }

    pub(crate) fn in_state(state: &dyn State, kind: &KindName) -> Self {
        Self::decode(&state.value(&Self::key(kind)).unwrap_or_default())
    }

    /// Writes what `change` makes of a kind's note, if anything. A failure costs only relists.
    pub(crate) async fn amend(
        memory: &dyn Memory,
        kind: &KindName,
        change: impl Fn(&mut Self, &dyn State),
    ) {
        let changed = |state: &dyn State| {
            let found = Self::in_state(state, kind);
            let mut note = found.clone();
            change(&mut note, state);
            (note != found).then(|| serde_json::to_vec(&note).expect("it is plain data"))
        };
        let key = Self::key(kind);
        let writing = timeout(NOTE_PATIENCE, write_own_key(memory, &key, changed));
        let written = writing.await.unwrap_or(Err("it does not answer".into()));
        if let Err(why) = written {
            tracing::info!(key, why, "cannot write to the store how a kind is shown");
        }
    }
}

/// The name of the defaults that a kind was shown with at some moment, and the digest of its objects then.
pub type Hashing = BoxFuture<'static, Option<(String, ShownForms)>>;

/// Notes how the cache has shown a kind, so that the next build can be compared with that.
pub async fn note_shown_forms(memory: &dyn Memory, kind: &KindName, hashing: Option<Hashing>) {
    let Some((name, forms)) = async { hashing?.await }.await else {
        return;
    };
    let enter = |note: &mut FormsNote, state: &dyn State| {
        let last_removal = defaults_since(state).and_then(|since| Removal::at(state, since));
        let mut of_use = defaults_in(state);
        of_use.extend(last_removal.into_iter().flat_map(|it| it.removed));
        note.shown.retain(|other, _| of_use.contains(other));
        note.compared.retain(|other, _| of_use.contains(other));
        let noted = note.shown.entry(name.clone()).or_insert(forms);
        if noted.revision < forms.revision {
            *noted = forms;
        }
    };
    FormsNote::amend(memory, kind, enter).await;
}

/// Whether a kind's watches may pass one removal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Verdict {
    /// The revision of the removal.
    pub removed_at: i64,
    /// Without one, none may.
    pub exemption: Option<Exemption>,
}

/// The revisions for which the removed builds are known to show a kind as a remaining one does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Exemption {
    /// That of the removal before. Nothing is said about a client from before it.
    pub from: i64,
    /// It covers every version that is live at the removal, and was written up to this revision.
    pub through: i64,
}

/// The verdicts for one history: on the last removal before its start, and on each later one.
#[derive(Debug, Default)]
pub struct Verdicts {
    all: watch::Sender<Vec<Verdict>>,
    /// The revision of the last, which every read of a watch asks for.
    last_removal: AtomicI64,
}

impl Verdicts {
    /// Adds the verdict on a later removal.
    pub fn add(&self, verdict: Verdict) {
        self.all.send_modify(|all| {
            all.push(verdict);
            self.last_removal.store(verdict.removed_at, SeqCst);
        });
    }

    /// The revision of the last removal that has one.
    pub fn last_removal(&self) -> i64 {
        self.last_removal.load(SeqCst)
    }

    /// Those on the removals after `revision`, oldest first.
    pub fn after(&self, revision: i64) -> Vec<Verdict> {
        let all = self.all.borrow();
        Vec::from_iter(all.iter().copied().filter(|it| it.removed_at > revision))
    }

    /// Returns once there is such a verdict.
    pub async fn wait_for_one_after(&self, revision: i64) {
        let is_there = |all: &Vec<Verdict>| all.iter().any(|it| it.removed_at > revision);
        _ = self.all.subscribe().wait_for(is_there).await;
    }
}

#[test]
fn a_digest_tells_sets_of_objects_apart_but_not_their_order() {
    let of =
        |objects: &[&str]| -> Digest { (objects.iter().map(|it| Digest::of(it.as_bytes()))).sum() };
    assert_eq!(of(&["a", "b"]), of(&["b", "a"]));
    for other in [&["a"][..], &["ab"], &["a", "c"], &["a", "b", "b"], &[]] {
        assert_ne!(of(&["a", "b"]), of(other));
    }
}

#[test]
fn the_first_format_of_the_notes_stays_readable() {
    let note = FormsNote::decode(
        br#"{"shown":{"a":{"revision":7,"digest":"000000000000000000000000000000ff"}},
        "compared":{"a":{"with":"b","revision":7,"are_equal":true}}}"#,
    );
    assert_eq!(note.shown["a"].digest, Digest(255));
    assert!(note.comparison("a").unwrap().are_equal);
    assert_eq!(FormsNote::decode(b"{"), FormsNote::default());
}

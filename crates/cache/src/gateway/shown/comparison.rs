//! Notes in the store which of a large kind's versions kube-apiserver has shown just as they are stored.
//!
//! A running cache compares every version anyway. With its note, a starting one can [serve those from
//! its copy](super::recall), and needs no list. See journal/comparisons-in-the-store.md.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_history::{HistoryId, Revision};
use tidemark_mirror::{Mirror, Record, Snapshot, View};
use tidemark_proto::etcdserverpb::PutRequest;
use tokio_util::task::AbortOnDropHandle;

use super::matcher::Matcher;
use crate::gateway::own_keys::put_if_written_at;

/// Keeps a note to some tens of kilobytes. A kind with more, such as an encrypted one, has none.
const MAX_UNLIKE_KEYS: usize = 500;
/// Fewer changes than this are not worth a new note, since a starting cache can fetch them.
pub const CHANGES_PER_NOTE: usize = 200;
/// All caches together write about one note in this time, at most.
const TICKS_PER_NOTE: usize = 2;

/// The keys whose objects were shown otherwise than they are stored, if those are known and few.
#[derive(Default)]
pub struct Unlike(Option<BTreeSet<String>>);

impl Unlike {
    /// From every object of a kind, as shown and as stored.
    pub fn among<'a>(mut pairs: impl Iterator<Item = (&'a Arc<Record>, &'a Arc<Record>)>) -> Self {
        let mut unlike = Self(Some(BTreeSet::new()));
        while let Some((shown, stored)) = unlike.0.as_ref().and_then(|_| pairs.next()) {
            unlike.note(shown, stored);
        }
        unlike
    }

    /// Takes in a key's next version, or its tombstone.
    pub fn note(&mut self, shown: &Arc<Record>, stored: &Arc<Record>) {
        let Some(keys) = &mut self.0 else { return };
        let is_as_stored =
            Arc::ptr_eq(shown, stored) || shown.value.to_bytes() == stored.value.to_bytes();
        if is_as_stored && keys.is_empty() {
            return;
        }
        match (is_as_stored, str::from_utf8(&stored.key)) {
            (true, key) => _ = key.map(|key| keys.remove(key)),
            (false, Ok(key)) if keys.len() < MAX_UNLIKE_KEYS => _ = keys.insert(key.into()),
            (false, _) => self.0 = None,
        }
    }
}

/// The value of a note, which is JSON.
#[derive(Debug, Serialize, Deserialize)]
pub struct Comparison {
    /// What it holds for: kube-apiserver's defaults, our release, and the store's history.
    scope: String,
    /// Every version that was live at this revision was shown as it is stored, but for those of `unlike`.
    pub revision: i64,
    unlike: BTreeSet<String>,
    /// The oldest revision that a watcher is likely to have been told last.
    #[serde(default)]
    pub oldest_bookmark: Option<i64>,
}

impl Comparison {
    /// Whether a version that is live beside the note was shown as it is stored.
    pub fn covers(&self, stored: &Record) -> bool {
        !self.precedes(stored)
            && !str::from_utf8(&stored.key).is_ok_and(|it| self.unlike.contains(it))
    }

    /// Whether a version was written too late for it.
    pub fn precedes(&self, stored: &Record) -> bool {
        self.revision < stored.mod_revision.0
    }
}

/// Where a kind's note is, and which notes count.
#[derive(Clone)]
pub struct NoteKey {
    key: String,
    scope: String,
    /// Before this revision, objects may have had another form under the same name of defaults.
    defined_at: Revision,
}

impl NoteKey {
    pub fn read(&self, state: &Snapshot) -> Option<Comparison> {
        let note = state.get(self.key.as_bytes())?;
        self.decode(&note.value.read(), note.mod_revision)
    }

    /// The note as the store had it at `revision`.
    pub async fn fetch_at(&self, mirror: &Mirror, revision: Revision) -> Option<Comparison> {
        let key = [self.key.as_bytes().into()];
        let note = mirror.versions_at(&key, revision).await.ok()?.pop()??;
        self.decode(&note.value.read(), note.mod_revision)
    }

    fn decode(&self, note: &[u8], written_at: Revision) -> Option<Comparison> {
        let found: Comparison = serde_json::from_slice(note).ok()?;
        let is_in_range = (self.defined_at..written_at).contains(&Revision(found.revision));
        (found.scope == self.scope && is_in_range).then_some(found)
    }
}

/// Keeps one kind's note recent, in turn with the other caches.
pub struct Comparisons {
    key: NoteKey,
    is_large: bool,
    /// When the note was last written, by any cache.
    written_at: Option<Revision>,
    /// Since then, or since our own last attempt.
    ticks: usize,
    /// The kind's changes since then, up to `counted`.
    changes: usize,
    counted: Revision,
    /// See [`Comparison::oldest_bookmark`].
    oldest_bookmark: Option<i64>,
    writing: Option<AbortOnDropHandle<()>>,
}

impl Comparisons {
    pub fn new(key: String, defaults: &str, history: HistoryId, defined_at: Revision) -> Self {
        let (release, history) = (env!("CARGO_PKG_VERSION"), history.0);
        let scope = format!("{defaults}, by tidemark {release}, in {history:x}");
        Self {
            key: NoteKey {
                key,
                scope,
                defined_at,
            },
            is_large: false,
            written_at: None,
            ticks: 0,
            changes: CHANGES_PER_NOTE,
            counted: Revision(0),
            oldest_bookmark: None,
            writing: None,
        }
    }

    pub fn key(&self) -> NoteKey {
        self.key.clone()
    }

    /// Call once the kind is known to be large. A small one is as quickly listed, and gets no note.
    pub fn begin(&mut self) -> NoteKey {
        self.is_large = true;
        self.key()
    }

    /// Call a few times a second. A write that fails costs at most a list, and is only tried again.
    pub fn tick(&mut self, matcher: &Matcher, mirror: &Arc<Mirror>, oldest_bookmark: Revision) {
        self.oldest_bookmark = Some(oldest_bookmark.0);
        let is_idle = self.writing.as_ref().is_none_or(|it| it.is_finished());
        let due = self.next_note(matcher, &mirror.history().view());
        let Some((put, newest)) = due.filter(|_| is_idle) else {
            return;
        };
        let conditions = [
            (put.key.clone(), self.written_at.unwrap_or_default()),
            // A store that has just been restored to before the comparison lacks this write.
            (newest.key.to_vec().into(), newest.mod_revision),
        ];
        let mirror = mirror.clone();
        self.writing = Some(AbortOnDropHandle::new(tokio::spawn(async move {
            if let Err(why) = put_if_written_at(&mirror, conditions, put).await {
                tracing::debug!(why = why.message(), "cannot note a comparison");
            }
        })));
    }

    /// The note that is due, and the newest version in the `mirror`, which is not older.
    pub fn next_note(
        &mut self,
        matcher: &Matcher,
        mirror: &View,
    ) -> Option<(PutRequest, Arc<Record>)> {
        let (view, note) = (
            matcher.draft(),
            matcher.stored().get(self.key.key.as_bytes()),
        );
        let unlike = matcher.unlike().0.as_ref().filter(|_| self.is_large)?;
        let counted = std::mem::replace(&mut self.counted, view.revision());
        self.changes += view.events(counted.max(view.floor), view.revision()).len();
        self.ticks += 1;
        let written_at = note.map_or(Revision(0), |it| it.mod_revision);
        if self
            .written_at
            .replace(written_at)
            .is_some_and(|it| it != written_at)
        {
            (self.changes, self.ticks) = (0, 1);
        }
        if self.changes < CHANGES_PER_NOTE || self.ticks < TICKS_PER_NOTE {
            return None;
        }
        let newest = mirror
            .events(mirror.floor, mirror.revision())
            .rev()
            .find_map(|it| it.current())?;
        let revision = newest.mod_revision.min(view.revision());
        // `unlike` is that of the head.
        if revision < view.floor || view.events(revision, view.revision()).len() > 0 {
            return None;
        }
        self.ticks = 0;
        // Those who may not read secrets can read the note. One with no scope vouches for nothing, but
        // still says when an outage began, and replaces a note that has named secrets.
        let (scope, unlike) = match self.key.key.ends_with("-secrets") && !unlike.is_empty() {
            true => Default::default(),
            false => (self.key.scope.clone(), unlike.clone()),
        };
        let comparison = Comparison {
            scope,
            revision: revision.0,
            unlike,
            oldest_bookmark: self.oldest_bookmark,
        };
        let put = PutRequest {
            key: self.key.key.clone().into(),
            value: serde_json::to_vec(&comparison)
                .expect("it is plain data")
                .into(),
            ..PutRequest::default()
        };
        Some((put, newest.clone()))
    }
}

//! All that the meaning of a revision depends on, and the one check of it.

use serde::{Deserialize, Serialize};
use tidemark_history::Revision;

use crate::{CheckedRevision, Doubts, Spans, Verdict};

/// Which revisions a read may go on from, as of one moment. The default takes every revision.
///
/// The first three fields hold for the whole store. Each of the others is a lowest revision, and stays
/// zero for a read that it does not concern.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
// A field of a later release may be one more reason to refuse.
#[serde(deny_unknown_fields)]
pub struct Validity {
    /// Whether etcd has been restored so that any revision may name two states.
    pub verdict: Verdict,
    /// The single revisions that etcd may have issued twice all the same.
    pub doubts: Doubts,
    /// Those that the cache has seen another history of Tidemark's store issue too, as after a restore
    /// by a wrong clock.
    pub reissued: Spans,
    /// An earlier revision may be of a history that the cache has followed before this one.
    #[serde(with = "RevisionNumber")]
    pub history_since: Revision,
    /// The collection has had its definition, and the store its prefix, since this revision.
    #[serde(with = "RevisionNumber")]
    pub defined_since: Revision,
    /// kube-apiserver has shown the objects with the same defaults, and from the same etcd, since this one.
    #[serde(with = "RevisionNumber")]
    pub form_since: Revision,
    /// The store has no record of such changes from before this one.
    #[serde(with = "RevisionNumber")]
    pub forms_recorded_since: Revision,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Revision")]
struct RevisionNumber(i64);

/// Why a client may not go on from its revision. If several hold, it is the first of these.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InvalidRevision {
    /// No client may, under this verdict on a restore of etcd.
    Distrusted(Verdict),
    /// A lost history may have issued the same number.
    MayBeLost,
    /// It lies before [`Validity::history_since`].
    EarlierHistory,
    /// It lies before [`Validity::defined_since`].
    Redefined,
    /// It lies before [`Validity::form_since`].
    OldForm,
    /// It lies before [`Validity::forms_recorded_since`], so only kube-apiserver can vouch for it.
    UnrecordedForm,
}

impl Validity {
    /// Judges a revision from which a client wants to resume, or at which it wants to read.
    pub fn check(&self, revision: Revision) -> Result<CheckedRevision, InvalidRevision> {
        self.check_verdict()?;
        if self.doubts.may_be_lost(revision.0) || self.reissued.contains(revision.0) {
            return Err(InvalidRevision::MayBeLost);
        }
        let floors = [
            (self.history_since, InvalidRevision::EarlierHistory),
            (self.defined_since, InvalidRevision::Redefined),
            (self.form_since, InvalidRevision::OldForm),
            (self.forms_recorded_since, InvalidRevision::UnrecordedForm),
        ];
        match floors.into_iter().find(|(floor, _)| revision < *floor) {
            Some((_, why)) => Err(why),
            None => Ok(CheckedRevision(revision)),
        }
    }

    /// Fails if every revision would. That is the check of a write's preconditions and compares: they name
    /// the last change of an object, which may lawfully be older than every floor.
    pub fn check_verdict(&self) -> Result<(), InvalidRevision> {
        match self.verdict {
            Verdict::Trusted => Ok(()),
            verdict => Err(InvalidRevision::Distrusted(verdict)),
        }
    }

    /// Whether a lost version of an object may have had the same `mod_revision` as the present one, so that
    /// a precondition cannot tell them apart.
    pub fn is_version_in_doubt(&self, mod_revision: Revision) -> bool {
        self.doubts.unwitnessed.contains(mod_revision.0)
    }
}

impl InvalidRevision {
    /// Whether the client should ask again later with the same revision. Otherwise it has to list again.
    pub fn is_temporary(self) -> bool {
        matches!(
            self,
            Self::Distrusted(Verdict::Unexplained | Verdict::Unchecked)
        )
    }

    /// The cause, for the client.
    pub fn explanation(self) -> &'static str {
        match self {
            Self::Distrusted(verdict) => verdict.explanation().unwrap_or_default(),
            Self::MayBeLost => {
                "the store may have been restored since then, and may have issued it again"
            }
            Self::EarlierHistory => "the store's history has been replaced since then",
            Self::Redefined => "it may have been served under another definition",
            Self::OldForm | Self::UnrecordedForm => "the objects may have had another form then",
        }
    }
}

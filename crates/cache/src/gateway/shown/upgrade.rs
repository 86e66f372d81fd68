//! A kind's part in an upgrade of kube-apiserver: the digest of what the old build has shown, and the
//! check of each watch that passes that build's end. See journal/upgrade-exemptions.md.

use std::sync::Arc;

use rayon::prelude::*;
use tidemark_gateway::{Defaults, Digest, Exemption, Hashing, ShownForms, Verdict};
use tidemark_history::Revision;
use tidemark_kube::{Collection, Definition, Read};
use tidemark_mirror::View;
use tidemark_mirror::selection::{matches, watch_topic};
use tidemark_mirror::source::{Age, Refusal, Source};
use tidemark_net::threads::run_pooled;

use super::admit::SELECTED_AS_STORED;
use super::{Admitter, Shown, Wanted};

/// How many objects one core hashes at a time.
const RUN: usize = 256;

/// The build that a history shows.
pub struct Build {
    pub defaults: Defaults,
    /// Whether every process with these defaults shows the kind alike.
    pub is_uniform: bool,
}

impl Shown {
    /// See [`tidemark_gateway::Memory::shown_forms`].
    pub fn hash_forms(&self) -> Option<Hashing> {
        let name = (self.build.get().filter(|it| it.is_uniform))?
            .defaults
            .name
            .clone();
        let view = Some(self.replica.history.view()).filter(|it| it.has_state)?;
        let (revision, state) = (view.revision().0, view.head.clone());
        let admitter = Admitter {
            catalog: self.replica.catalog.clone(),
        };
        Some(Box::pin(run_pooled(async move {
            let records = Vec::from_iter(state.records().iter());
            let each = records.par_iter().with_min_len(RUN);
            let digest: Option<Digest> = each.map(|it| admitter.as_listed(it, Digest::of)).sum();
            digest.map(|digest| (name, ShownForms { revision, digest }))
        })))
    }

    /// For a resume that needs the events after `revision`, and may have those of the next. It fetches the
    /// events by which that client is judged, and fails if it may not pass the upgrades since.
    pub(super) async fn prepare_to_pass_upgrades(
        &self,
        read: &Read,
        view: &Arc<View>,
        revision: Revision,
    ) -> Result<(), Refusal> {
        let (from, last_upgrade) = (revision + 1, self.last_upgrade());
        if from >= last_upgrade {
            return Ok(());
        }
        let exemptions = self.verdicts_after(from).filter_map(|it| it.exemption);
        if let Some(compared) = exemptions
            .map(|it| Revision(it.through))
            .min()
            .filter(|it| *it < from)
        {
            self.back_to(view.clone(), compared).await?;
            self.view(Wanted::Changes, Age::Fresh).await?;
        }
        let (asked, floor) = (revision, last_upgrade - 1);
        let may_pass = self.holds_only_compared(read, from);
        may_pass
            .then_some(())
            .ok_or(Refusal::TooOld { asked, floor })
    }

    /// Whether all that a client at `from` may have got from a removed build looks the same in a remaining one.
    pub(super) fn holds_only_compared(&self, read: &Read, from: Revision) -> bool {
        let is_selection_known =
            read.selector.takes_whole_range() || is_selected_as_stored(read.collection());
        self.verdicts_after(from).all(|verdict| {
            let is_covered = |it: Exemption| self.selects_nothing(read, Revision(it.through), from);
            is_selection_known && verdict.exemption.is_some_and(is_covered)
        })
    }

    fn verdicts_after(&self, revision: Revision) -> impl Iterator<Item = Verdict> {
        let verdicts = (self.build.get()).map(|it| it.defaults.verdicts.after(revision.0));
        verdicts.into_iter().flatten()
    }

    /// Whether `read` is known to select no version that was written after `after` and up to `through`.
    fn selects_nothing(&self, read: &Read, after: Revision, through: Revision) -> bool {
        if through <= after {
            return true;
        }
        let view = self.replica.history.view();
        let is_known = view.revision() >= through
            && (view.floor <= after || self.replica.reach.borrow().quiet_from <= after);
        let after = after.max(view.floor);
        let events = view.events_on(watch_topic(&view, read, after), after, through.max(after));
        let mut written = events.filter_map(|it| it.current());
        is_known && !written.any(|it| read.keys.contains(&it.key) && matches(&read.selector, it))
    }
}

/// Whether every build selects a version by its stored labels and fields. Those of a custom kind get
/// only the defaults of its definition.
fn is_selected_as_stored(collection: &Collection) -> bool {
    let (group, plural) = (&*collection.group, &*collection.plural);
    SELECTED_AS_STORED.contains(&(group, plural))
        || (group, plural) == ("", "services")
        || Definition::built_in(group, plural).is_none()
}

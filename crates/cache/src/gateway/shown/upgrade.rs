//! A kind's part in an upgrade of kube-apiserver: the digest of what the old build has shown, and the
//! check of each resume across that build's end. See journal/upgrade-exemptions.md.

use std::sync::Arc;

use rayon::prelude::*;
use tidemark_gateway::{Defaults, Digest, ShownForms};
use tidemark_history::Revision;
use tidemark_kube::{Collection, Definition, Read};
use tidemark_mirror::selection::{matches, watch_topic};
use tidemark_mirror::source::{Age, Refusal};
use tidemark_mirror::{Event, View};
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
    pub async fn forms(&self) -> Option<(String, ShownForms)> {
        let build = self.build.get().filter(|it| it.is_uniform)?;
        let view = Some(self.history.view()).filter(|it| it.has_state)?;
        let (revision, state) = (view.revision().0, view.head.clone());
        let admitter = Admitter {
            catalog: self.catalog.clone(),
        };
        drop(view);
        let hashing = async move {
            let records = Vec::from_iter(state.records().iter());
            let each = records.par_iter().with_min_len(RUN);
            each.map(|it| admitter.as_listed(it, Digest::of)).sum()
        };
        let digest: Option<Digest> = run_pooled(hashing).await;
        let forms = ShownForms {
            revision,
            digest: digest?,
        };
        Some((build.defaults.name.clone(), forms))
    }

    /// Whether a client at `revision` may hold the forms of a build that has been removed.
    pub(super) fn precedes_removal(&self, revision: Revision) -> bool {
        (self.build.get()).is_some_and(|it| revision.0 < it.defaults.since)
    }

    /// Fails if a client that has the events up to `revision`, and perhaps those of the next, may hold
    /// something of a removed build that has not been compared.
    pub(super) async fn refuse_uncompared(
        &self,
        read: &Read,
        view: &Arc<View>,
        revision: Revision,
    ) -> Result<(), Refusal> {
        let held = revision + 1;
        let Some(Build { defaults, .. }) = self.build.get().filter(|_| self.precedes_removal(held))
        else {
            return Ok(());
        };
        let compared = Revision(defaults.compared_through);
        let (asked, floor) = (revision, Revision(defaults.since - 1));
        let too_old = Err(Refusal::TooOld { asked, floor });
        if !read.selector.takes_whole_range() && !is_selected_as_stored(read.collection()) {
            return too_old;
        } else if held <= compared {
            return Ok(());
        }
        let view = self.back_to(view.clone(), compared).await?;
        let view = match view.revision() < held {
            true => self.view(Wanted::Changes, Age::Fresh).await?,
            false => view,
        };
        let is_quiet_before = view.floor <= compared || self.reach.borrow().quiet_from <= compared;
        let after = compared.max(view.floor);
        let is_selected = |event: &Event| {
            let selected =
                |it| read.keys.contains(&event.record.key) && matches(&read.selector, it);
            event.current().is_some_and(|it| selected(it))
        };
        let mut events = view.events_on(watch_topic(&view, read, after), after, held.max(after));
        match is_quiet_before && view.revision() >= held && !events.any(is_selected) {
            true => Ok(()),
            false => too_old,
        }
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

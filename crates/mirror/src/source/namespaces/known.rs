//! Shares the namespaces' transitions among their watchers, so that the mirror's events are walked once.

use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_history::{Origin, Revision};
use tidemark_kube::{Catalog, Collection, CollectionId};

use super::derive::{Transition, transitions};
use crate::View;
use crate::index::Note;

#[derive(Default)]
pub struct KnownTransitions(Mutex<Option<Run>>);

/// All transitions between two revisions, and what they were derived from.
struct Run {
    origin: Origin<Note>,
    catalog: Arc<Catalog>,
    namespaces: CollectionId,
    after: Revision,
    through: Revision,
    found: Vec<Transition>,
}

impl KnownTransitions {
    /// What [`transitions`] gives. `after` may not lie below the floor of `objects`.
    pub fn after(
        &self,
        after: Revision,
        namespaces: &Collection,
        objects: &View,
    ) -> Vec<Transition> {
        let (head, catalog) = (objects.revision(), &objects.indexes.catalog);
        if after >= head {
            return Vec::new();
        }
        let mut known = self.0.lock();
        known.take_if(|run| {
            run.origin != objects.origin()
                || !Arc::ptr_eq(&run.catalog, catalog)
                || run.namespaces != namespaces.id
                || !(run.after..=run.through).contains(&after)
        });
        let run = known.get_or_insert_with(|| Run {
            origin: objects.origin(),
            catalog: catalog.clone(),
            namespaces: namespaces.id,
            after,
            through: after,
            found: Vec::new(),
        });
        if run.through < head {
            run.found
                .extend(transitions(namespaces, objects, run.through));
            run.found.drain(..run.end_of(objects.floor));
            (run.after, run.through) = (run.after.max(objects.floor), head);
        }
        run.found[run.end_of(after)..run.end_of(head)].to_vec()
    }
}

impl Run {
    fn end_of(&self, revision: Revision) -> usize {
        (self.found).partition_point(|it| it.namespace.mod_revision <= revision)
    }
}

#[test]
fn watchers_at_different_revisions_get_their_own_part_of_one_walk() {
    use tidemark_history::{History, HistoryId};

    use crate::{Index, Record, Snapshot};

    let catalog =
        Arc::new(Catalog::new("/registry/", "[[collection]]\nplural = 'namespaces'").unwrap());
    let namespaces = catalog.collection_of(b"/registry/namespaces/a").unwrap();
    let implying = Arc::new(Catalog::new("/registry/", "").unwrap());
    let empty = Snapshot::from_sorted(Revision(1), []);
    let mut history = History::new(HistoryId(1), empty, Index::assemble(implying, Vec::new()));
    let views = [2, 3, 4].map(|revision| {
        let key = format!("/registry/pods/n{revision}/p");
        history.change(Arc::new(Record {
            version: 1,
            create_revision: Revision(revision),
            ..Record::tombstone(key.as_bytes().into(), Revision(revision))
        }));
        history.advance(Revision(revision));
        history.draft().clone()
    });
    let known = KnownTransitions::default();
    let ask = |after, view: usize| {
        let found = known.after(Revision(after), namespaces, &views[view]);
        Vec::from_iter(found.into_iter().map(|it| it.namespace))
    };
    let (first, later, stale) = (ask(1, 1), ask(2, 2), ask(1, 0));
    let revisions =
        [&first, &later, &stale].map(|all| Vec::from_iter(all.iter().map(|it| it.mod_revision.0)));
    assert_eq!(revisions, [vec![2, 3], vec![3, 4], vec![2]]);
    assert!(Arc::ptr_eq(&first[1], &later[0]) && Arc::ptr_eq(&first[0], &stale[0]));
}

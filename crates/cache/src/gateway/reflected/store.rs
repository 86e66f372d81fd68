//! All reflected kinds together, which stand where another cache has its mirror of the store.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::{Mutex, RwLock};
use tidemark_gateway::KindName;
use tidemark_history::Revision;
use tidemark_kube::Catalog;
use tidemark_mirror::source::Source;
use tidemark_mirror::{Keeper, Metrics, Report, Settings};

use super::source::Reflected;
use super::writer::Writer;
use crate::gateway::shown::Admitter;
use crate::http::Store;

pub struct ReflectedKinds {
    pub(super) kinds: RwLock<BTreeMap<KindName, Arc<Reflected>>>,
    pub(super) metrics: Arc<Metrics>,
    definitions: Keeper,
    /// How many histories each kind has begun.
    runs: Mutex<BTreeMap<KindName, u64>>,
}

impl ReflectedKinds {
    /// `catalog` has the built-in kinds.
    pub fn new(settings: &Settings, catalog: Catalog) -> Self {
        Self {
            kinds: RwLock::default(),
            metrics: Arc::default(),
            runs: Mutex::default(),
            definitions: Keeper::without_store(settings, catalog.into()),
        }
    }

    /// The refills are those of the kind that has had the most, so that one cause counts once for all kinds.
    pub(super) fn count_run(&self, kind: KindName) {
        let mut runs = self.runs.lock();
        let runs = runs.entry(kind).or_default();
        *runs += 1;
        if *runs > self.metrics.refills.get() {
            self.metrics.refills.inc();
        }
    }

    fn sum(&self, of: impl Fn(&Reflected) -> usize) -> usize {
        self.kinds.read().values().map(|kind| of(kind)).sum()
    }
}

impl Store for ReflectedKinds {
    fn source(self: Arc<Self>) -> Arc<dyn Source> {
        let catalog = self.definitions.current().catalog.clone();
        let nothing = Reflected::new(
            &Writer::new(Admitter { catalog }),
            None,
            Revision(0),
            self.metrics.clone(),
        );
        nothing.ended.cancel();
        nothing
    }

    fn live_bytes(&self) -> usize {
        self.sum(|kind| kind.replica.history.view().head.bytes())
    }

    fn watchers(&self) -> usize {
        self.sum(|kind| kind.replica.history.cursors())
    }

    fn metrics(&self) -> &Metrics {
        &self.metrics
    }

    /// Its revisions are the highest of any kind.
    fn report(&self) -> Report {
        let mut report = Report {
            filled: true,
            live_bytes: self.live_bytes(),
            watchers: self.watchers(),
            ..Report::default()
        };
        for kind in self.kinds.read().values() {
            let view = kind.replica.history.view();
            let unproven = kind
                .unproven_since
                .lock()
                .map_or(0.0, |it| it.elapsed().as_secs_f64());
            report.staleness_seconds = report.staleness_seconds.max(unproven);
            report.revision = report.revision.max(view.revision().0);
            report.window_floor = report.window_floor.max(view.floor.0);
            report.objects += view.head.records().len();
            report.window_events += view.events(view.floor, view.revision()).len();
            report.window_bytes += view.window_bytes;
            report.waiting_reads += kind.waiting_reads.load(Relaxed);
        }
        report
    }

    fn definitions(&self) -> &Keeper {
        &self.definitions
    }

    /// Kubernetes asks that a restore never reuses a revision, and no probe would show that it has.
    fn names_histories(&self) -> bool {
        true
    }

    fn is_followed(&self) -> bool {
        true
    }

    fn has_misplaced_objects(&self) -> bool {
        false
    }
}

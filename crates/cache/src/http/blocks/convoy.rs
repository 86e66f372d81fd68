//! Keeps the readers of a large plain answer close together, so that each block is rendered once.
//!
//! Few plain blocks are kept. A reader that falls further behind than that renders every block again,
//! and so never catches up. So the one in front pauses for it, but only briefly: a reader that is
//! slow is left behind.

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::Mutex;
use slab::Slab;
use tidemark_kube::{Format, Selector};

use crate::http::objects::Framing;

/// The shortest pause that the runtime's timer makes reliably.
pub const PAUSE: Duration = Duration::from_millis(2);
/// A reader earns this much time for pauses with each byte. So others can cost it 2 s for each GB.
const PATIENCE_PER_BYTE: Duration = Duration::from_nanos(2);
/// It starts with this much, and saves up no more.
const MAX_PATIENCE: Duration = Duration::from_millis(100);

/// What readers must have in common to share blocks.
pub type Route = (Selector, Format, Framing);

/// For each route, how many candidates each of its readers has left. Their snapshots differ too little to matter.
#[derive(Default)]
pub struct Convoys(Mutex<HashMap<Route, Slab<usize>>>);

/// One reader's place in a convoy, until it is dropped.
pub struct Place<'a> {
    convoys: &'a Convoys,
    route: Route,
    number: usize,
    patience: Duration,
}

impl Convoys {
    pub fn join(&self, route: Route, left: usize) -> Place<'_> {
        let mut routes = self.0.lock();
        Place {
            number: routes.entry(route.clone()).or_default().insert(left),
            convoys: self,
            route,
            patience: MAX_PATIENCE,
        }
    }
}

impl Place<'_> {
    /// Notes how far the reader has come. Says whether it should pause for another, who is about to
    /// fall out of the blocks behind it, which hold `kept` candidates.
    pub fn should_pause(&mut self, left: usize, kept: usize) -> bool {
        let mut routes = self.convoys.0.lock();
        let readers = routes.get_mut(&self.route).expect("it has this reader");
        readers[self.number] = left;
        let at_risk = left + kept / 4..left + kept;
        self.patience >= PAUSE && readers.iter().any(|(_, other)| at_risk.contains(other))
    }

    pub fn has_sent(&mut self, bytes: usize) {
        self.patience = MAX_PATIENCE.min(self.patience + PATIENCE_PER_BYTE * bytes as u32);
    }

    pub fn has_paused(&mut self, time: Duration) {
        self.patience = self.patience.saturating_sub(time);
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let mut routes = self.convoys.0.lock();
        let readers = routes.get_mut(&self.route).expect("it has this reader");
        readers.remove(self.number);
        if readers.is_empty() {
            routes.remove(&self.route);
        }
    }
}

#[test]
fn a_reader_pauses_for_one_that_is_close_behind_but_only_as_long_as_it_has_earned() {
    let catalog = tidemark_kube::Catalog::new("/registry/", "").unwrap();
    let selector = Selector::parse(catalog.collections()[0].clone(), "", "").unwrap();
    let format = Format {
        shape: tidemark_kube::Shape::Object,
        encoding: tidemark_kube::Encoding::Json,
    };
    let convoys = Convoys::default();
    let join = |framing| convoys.join((selector.clone(), format, framing), 1000);
    let [mut first, mut second, other] = [Framing::Event, Framing::Event, Framing::Item].map(join);
    assert!(!first.should_pause(990, 100) && first.should_pause(950, 100));
    assert!(!second.should_pause(960, 100) && !first.should_pause(950, 100));

    // The second one stalls.
    let mut paused = Duration::ZERO;
    for left in (0..950).rev() {
        while first.should_pause(left, 100) {
            first.has_paused(PAUSE);
            paused += PAUSE;
        }
        first.has_sent(500_000);
    }
    assert!(
        (MAX_PATIENCE..2 * MAX_PATIENCE).contains(&paused),
        "{paused:?}"
    );
    drop((first, second, other));
    assert!(convoys.0.lock().is_empty());
}

//! When and on which server watches were lost, and events came late.

use std::collections::BTreeMap;
use std::fmt::{self, Display};

use serde::Serialize;

use crate::clock::{self, Micros};

/// The delays of one phase, by what happened and where.
#[derive(Clone, Default)]
pub struct Delays(BTreeMap<(Kind, Place), Extent>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    /// With how the watch ended.
    LostWatch(&'static str),
    LateEvent,
}

/// A late event is listed under both of its ends, since a worker's machine can be the slow one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Place {
    /// `None` behind a real balancer.
    Server(Option<u16>),
    Worker(u32),
}

#[derive(Clone, Copy)]
struct Extent {
    count: u64,
    first: Micros,
    last: Micros,
    /// With the class of the reader that had it.
    longest: (Micros, u16),
}

#[derive(Debug, PartialEq, Serialize)]
pub struct Delay {
    what: String,
    on: String,
    count: u64,
    /// When the first and the last of them began, in seconds of the phase.
    from_s: f64,
    to_s: f64,
    /// `None` if one never ended.
    longest_s: Option<f64>,
    longest_in: String,
}

impl Delays {
    /// `Micros::MAX` is a delay that never ended.
    pub fn note(&mut self, kind: Kind, place: Place, class: u16, at: Micros, took: Micros) {
        let extent = Extent {
            count: 1,
            first: at,
            last: at,
            longest: (took, class),
        };
        self.add((kind, place), extent);
    }

    pub fn merge(&mut self, other: &Self) {
        (other.0.iter()).for_each(|(key, extent)| self.add(*key, *extent));
    }

    fn add(&mut self, key: (Kind, Place), more: Extent) {
        let extent = self.0.entry(key).or_insert(Extent { count: 0, ..more });
        extent.count += more.count;
        extent.first = extent.first.min(more.first);
        extent.last = extent.last.max(more.last);
        extent.longest = extent.longest.max(more.longest);
    }

    /// Lost watches come first, and then the most frequent delays.
    pub fn describe(&self, start: Micros, servers: &[String], classes: &[&String]) -> Vec<Delay> {
        let mut all = Vec::from_iter(&self.0);
        all.sort_by_key(|((kind, _), extent)| {
            (*kind == Kind::LateEvent, std::cmp::Reverse(extent.count))
        });
        let describe = |(&(kind, place), extent): (&(Kind, Place), &Extent)| {
            let (longest, class) = extent.longest;
            Delay {
                what: match kind {
                    Kind::LostWatch(how) => format!("lost watches ({how})"),
                    Kind::LateEvent => "late events".into(),
                },
                on: match place {
                    Place::Server(Some(server)) => servers[usize::from(server)].clone(),
                    Place::Server(None) => "an unknown server".into(),
                    Place::Worker(worker) => format!("worker-{worker}"),
                },
                count: extent.count,
                from_s: clock::seconds(extent.first - start),
                to_s: clock::seconds(extent.last - start),
                longest_s: (longest < Micros::MAX).then(|| clock::seconds(longest)),
                longest_in: classes[usize::from(class)].clone(),
            }
        };
        all.into_iter().map(describe).collect()
    }
}

impl Display for Delay {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let longest = self.longest_s.unwrap_or(f64::INFINITY);
        write!(
            f,
            "{} {} on {}, from {:.1} to {:.1} s. The longest took {longest:.1} s, in {}",
            self.count, self.what, self.on, self.from_s, self.to_s, self.longest_in
        )
    }
}

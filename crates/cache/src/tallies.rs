//! The counts that every request or write adds to.
//!
//! Cores that added to the same counter would pass its memory to and fro, which costs more than the
//! rest of a resumed watch. So each thread adds to a shard of its own, and a scrape sums them.

use std::collections::HashMap;

use foldhash::fast::RandomState;
use parking_lot::{Mutex, MutexGuard};
use prometheus_client::encoding::EncodeLabelSet;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use tidemark_kube::{Collection, CollectionId};
use tidemark_net::threads::{SHARDS, own_shard};

#[derive(Default)]
pub struct Tallies([Shard; SHARDS]);

#[derive(Default)]
#[repr(align(128))]
struct Shard(Mutex<Counts>);

/// A verb, a collection and a status code.
type Outcome = (&'static str, Option<CollectionId>, u16);

#[derive(Default)]
struct Counts {
    sent_bytes: u64,
    requests: HashMap<&'static str, u64, RandomState>,
    /// Each count has the name of its collection beside it.
    responses: HashMap<Outcome, (String, u64), RandomState>,
}

#[derive(Default)]
pub struct Sums {
    pub sent_bytes: Counter,
    pub requests: Family<[(&'static str, &'static str); 1], Counter>,
    pub responses: Family<ResponseLabels, Counter>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, EncodeLabelSet)]
pub struct ResponseLabels {
    verb: &'static str,
    resource: String,
    code: u16,
}

impl Tallies {
    fn own(&self) -> MutexGuard<'_, Counts> {
        self.0[own_shard()].0.lock()
    }

    pub fn count_sent(&self, bytes: usize) {
        self.own().sent_bytes += bytes as u64;
    }

    pub fn count_request(&self, verb: &'static str) {
        *self.own().requests.entry(verb).or_default() += 1;
    }

    /// A request that could not be understood has an empty `verb` and no collection.
    pub fn count_response(&self, verb: &'static str, collection: Option<&Collection>, code: u16) {
        let first = || (collection.map(Collection::resource).unwrap_or_default(), 0);
        let outcome = (verb, collection.map(|it| it.id), code);
        self.own().responses.entry(outcome).or_insert_with(first).1 += 1;
    }

    pub fn sums(&self) -> Sums {
        let sums = Sums::default();
        for Shard(counts) in &self.0 {
            let counts = counts.lock();
            sums.sent_bytes.inc_by(counts.sent_bytes);
            for (&verb, &count) in &counts.requests {
                sums.requests.get_or_create(&[("verb", verb)]).inc_by(count);
            }
            for (&(verb, _, code), (resource, count)) in &counts.responses {
                let resource = resource.clone();
                let labels = ResponseLabels {
                    verb,
                    resource,
                    code,
                };
                sums.responses.get_or_create(&labels).inc_by(*count);
            }
        }
        sums
    }
}

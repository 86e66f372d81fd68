//! The record of the defaults that clients may hold, and what a cache may change in it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tidemark_gateway::{FloorNote, FormsNote, KindName, Removal};
use tidemark_history::{KeyRange, Revision};
use tidemark_kube::own_keys::{DEFAULTS_OF_0_5, OWN_NAME, THIS_WRITE, normal_prefix};
use tidemark_mirror::Snapshot;

/// The keys of one prefix.
pub struct Keys {
    root: String,
    pub record: String,
    pub record_of_0_5: String,
    /// This and a resource make the key of that kind's comparison with kube-apiserver.
    pub comparisons: String,
    /// The same for the address of the cache that reads it from kube-apiserver for all.
    pub readers: String,
    /// Each key that starts with this has a lease, and names the defaults that some cache is serving.
    holders: String,
}

impl Keys {
    pub fn new(prefix: &str) -> Self {
        let record = format!("{}{OWN_NAME}defaults", normal_prefix(prefix));
        let flat = prefix.trim_end_matches('/').replace('/', "_");
        Self {
            root: normal_prefix(prefix),
            comparisons: format!("{}{OWN_NAME}compared-", normal_prefix(prefix)),
            readers: format!("{}{OWN_NAME}reader-", normal_prefix(prefix)),
            holders: format!("{record}-holder-"),
            record_of_0_5: format!("{DEFAULTS_OF_0_5}{flat}"),
            record,
        }
    }

    pub fn floor_note(&self, resource: &str) -> String {
        self.root.clone() + &FloorNote::key(resource)
    }

    pub fn forms_note(&self, kind: &KindName) -> String {
        self.root.clone() + &FormsNote::key(kind)
    }

    pub fn removal(&self) -> String {
        self.root.clone() + &Removal::key()
    }

    pub fn holder(&self, lease: i64) -> String {
        format!("{}{lease:x}", self.holders)
    }

    /// The names of the defaults that have a holder.
    pub fn held_in(&self, state: &Snapshot) -> BTreeSet<String> {
        let holders = state.range(&KeyRange::prefix(self.holders.as_bytes()));
        let names = holders.map(|it| String::from_utf8_lossy(&it.value.read()).into_owned());
        names.collect()
    }

    /// The record, with the revision of its last write.
    pub fn record_in(&self, state: &Snapshot) -> Option<(Record, Revision)> {
        let stored = state.get(self.record.as_bytes())?;
        let written_at = stored.mod_revision;
        Some((Record::decode(&stored.value.read(), written_at), written_at))
    }
}

/// The value of the record, which is JSON.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// Every revision from `since` on was handed out with one of these.
    defaults: BTreeSet<String>,
    /// The revision of the last removal, or zero. No watch goes on from before it.
    pub since: i64,
}

impl Record {
    /// A damaged one says nothing of the revisions before it.
    fn decode(value: &[u8], written_at: Revision) -> Self {
        let unknown = || Self::only("unknown".into(), 0);
        let record: Self = serde_json::from_slice(value).unwrap_or_else(|_| unknown());
        Self {
            since: record.since.min(written_at.0),
            ..record
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("it has only strings and a number")
    }

    pub fn only(name: String, since: i64) -> Self {
        Self {
            defaults: [name].into(),
            since,
        }
    }

    /// Whether a history that shows the defaults `name`, and was begun under `since`, may go on.
    pub fn allows(&self, name: &str, since: i64) -> bool {
        self.since == since && self.defaults.contains(name)
    }

    /// What a cache that serves the defaults `name` makes of it, while those in `held` have holders.
    pub fn amended(&self, name: &str, held: &BTreeSet<String>) -> Self {
        let mut defaults = &self.defaults & held;
        defaults.insert(name.to_owned());
        let since = match self.defaults.is_subset(&defaults) {
            true => self.since,
            false => THIS_WRITE,
        };
        Self { defaults, since }
    }

    /// The names in it that are not among `held`.
    pub fn others_than<'a>(
        &'a self,
        held: &'a BTreeSet<String>,
    ) -> impl Iterator<Item = &'a String> {
        self.defaults.difference(held)
    }

    /// What writing `amended` in its place removes, if anything.
    pub fn removal_by(&self, amended: &Self) -> Option<Removal> {
        let (removed, previous) = (&self.defaults - &amended.defaults, self.since);
        (!removed.is_empty()).then_some(Removal { removed, previous })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn written(record: &Record, name: &str, held: &[&str], at: i64) -> Record {
        let held = held.iter().map(|it| it.to_string()).collect();
        Record::decode(&record.amended(name, &held).encode(), Revision(at))
    }

    #[test]
    fn only_the_removal_of_defaults_that_nobody_holds_ends_older_watches() {
        let first = written(&Record::default(), "old", &["old"], 10);
        assert!(first.allows("old", 0) && !first.allows("new", 0));
        // All caches have restarted, and their leases have ended.
        assert_eq!(written(&first, "old", &[], 20), first);

        let both = written(&first, "new", &["old", "new"], 30);
        assert!(both.allows("old", 0) && both.allows("new", 0));
        assert_eq!(written(&both, "old", &["old", "new"], 40), both);

        let last = written(&both, "new", &["new"], 50);
        assert!(last.allows("new", 50) && !last.allows("new", 0) && !last.allows("old", 50));
        // A cache that was paused comes back with the old ones.
        let again = written(&last, "old", &["old", "new"], 60);
        assert!(again.allows("old", 50) && again.allows("new", 50));
    }

    #[test]
    fn a_damaged_record_is_replaced_by_one_that_ends_all_watches() {
        let damaged = Record::decode(b"{", Revision(10));
        assert_eq!(
            written(&damaged, "a", &[], 20),
            Record::only("a".into(), 20)
        );
    }

    #[test]
    fn each_prefix_has_a_record_of_its_own() {
        let [one, other] = ["/team/a/", "/team_a"].map(Keys::new);
        assert_eq!(one.record, "/team/a/tidemark%defaults");
        assert_eq!(other.record, "/team_a/tidemark%defaults");
        assert_eq!(one.record_of_0_5, "tidemark_defaults_team_a");
    }
}

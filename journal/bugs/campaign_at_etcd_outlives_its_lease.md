# In front of etcd, a candidate whose lease had ended was told that it leads

Status: fixed.

The fix below is superseded: in front of etcd a cache now [runs the call itself](../locks-in-front-of-etcd.md). The tests remain.

**Found by** a model tester of the etcd API, by reading.

**How it showed.** A second candidate waited at a cache. Its lease was revoked, and then the leader's. Its Campaign succeeded, with a key that did not exist.

**Cause.** etcd elects a candidate once the keys ahead are gone, and does not look at the candidate's own. The cache passed that answer on.

**Fix.** After etcd's answer the cache reads the key, and fails the call with `session is expired` unless it is the one that was elected (`crates/etcd/src/election.rs`). etcd's Lock has that check already.

**Test.** `TestACampaignAtEtcdFailsIfItsLeaseEndedWhileItWaited` in `compat/suite`, on real processes. There is no script.

**Cost.** One read for each election in front of etcd.

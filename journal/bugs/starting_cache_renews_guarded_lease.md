# Starting cache renews guarded lease

Status: open.

**Found by** a model tester of other testers' leads.

**How it showed.** A writer that is not among the `writers` renews the lease of that collection's object, which the same cache refuses a moment later. It takes an ordinary fault (a cache in front of etcd restarts).

**Cause,** with the lines of e512f444. crates/etcd/src/lease.rs:208 skips the check until the record is read.

**Fix.** None has been tried.

**Test.** `bugs/scripts/starting_cache_renews_guarded_lease.py`, which is expected to fail.

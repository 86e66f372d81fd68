# Repeated join revives released lock

Status: open.

**Found by** a model tester of the etcd API.

**How it showed.** Lock and Unlock both succeed through a cache in front of etcd, and when the paused member wakes the caller's key is created again, so the lock is held by nobody's call and every other caller waits; 5 to 10 of 10 locks in each run. It takes an ordinary fault (one member of etcd is paused for some seconds).

**Cause,** with the lines of e512f444. crates/etcd/src/waiting_line/at_etcd.rs:157-168. `patient_txn` sends the join again after an unknown outcome. Its only condition is "the key is absent" (waiter.rs, `join`), which holds again after the Unlock, so the first copy, which lay in the frozen member's socket or Raft stream, takes effect late. The lock is free then, so the key gets no mark, and nothing sweeps in front of etcd anyway.

**The same mistake elsewhere.** Campaign (a candidate that has resigned leads again); `insist_on(claim)` can overwrite a later Proclaim (both by reading).

**Fix.** None has been tried.

**Test.** `bugs/scripts/repeated_join_revives_released_lock.py`, which is expected to fail.

# After a restore of etcd without the bump, a cache behind another refuses a free lock

Status: fixed.

**Found by** a model tester of locks, writes and watches over etcd v3.

**How it showed.** A Lock at the second cache failed after 10 s, in 3 of 3 runs. That cache took puts, and the first cache granted locks. [The manual](../../docs/guarantees.md#after-a-restore-of-etcd) lists what a cache then refuses, and a Lock is not among that. It passes after `tidemark accept-restore`. Before joins had fences, the free lock was granted, but a call that had to wait failed too.

**Cause.** Each join compares the revision of its fence (`crates/etcd/src/waiting_line/fence.rs:25`). The first cache takes that for a client's compare and refuses it (`crates/etcd/src/kv/mod.rs:30`). `names_revision` (`crates/etcd/src/old_revisions.rs:22`) exempts Tidemark's own keys, but `own_keys::is_own` does not know fences. A waiter's transactions to claim and to leave compare revisions too.

**Fix.** A cache marks the transactions of a waiting line with `tidemark-from-cache`, as it does its other requests whose revisions it has chosen itself. So both caches treat a Lock alike.

**Test.** `callers_take_turns_at_a_lock_behind_two_caches_while_revisions_are_refused`, and `bugs/scripts/chained_cache_refuses_locks_after_restore.py`.

**Cost.** None.

**Rejected, by reasoning.** Exempting the fences by their names would still fail a call that has to wait.

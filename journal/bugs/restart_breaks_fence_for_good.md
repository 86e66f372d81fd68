# After a plain restart of etcd, a leader that guards its writes by its key's revision can neither write nor resign

Status: fixed.

**Found by** a model tester of restarts and rollbacks of etcd.

**How it showed.** A leader held a key with a lease, and compared its `mod_revision` in each transaction. etcd and the cache restarted, with nothing lost. A transaction that only compared gave the key a new revision. All three guarded writes then failed, and so did the guarded release, while the key stayed held. [The manual](../../docs/guarantees.md#after-a-restore-of-etcd) says that a precondition fails once, before an update of that object. It showed in 3 of 3 runs, and not if only the cache restarted. 0.6.0 does not have it.

**Cause.** `prevent_false_match` (`crates/etcd/src/doubted_versions.rs:89`) puts every compared key again, also one that the transaction does not write. Only keys that are named after their lease are exempt.

**Fix.** That put is [withdrawn](../restores-of-etcd.md#preconditions-after-a-restart). etcd alone judges a compare, unless there is evidence of a restore.

**Test.** `TestFencesAndLockWaitersOutlastAPowerCut`, and `bugs/scripts/restart_breaks_fence_for_good.py`.

**Cost.** [A compare with a lost revision](lost_bound_passes_compare.md) can hold, as in 0.6.0.

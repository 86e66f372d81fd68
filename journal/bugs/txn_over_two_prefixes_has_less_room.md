# In front of etcd, a writer's transaction over two prefixes has less room than the manual says

Status: open.

**Found by** a model tester of the fixes to rights, schemas and collections.

**How it showed.** A writer compared and put 124 keys under two recorded prefixes, and got `too many operations`, in 4 of 4 runs. 122 fit. [The manual](../../docs/limits.md#the-etcd-api) allows 124.

**Cause.** Each written prefix adds a condition (`crates/etcd/src/rights/rules.rs:221`), which counts in both the outer and the nested transaction.

**Test.** `bugs/scripts/txn_over_two_prefixes_has_less_room.py`, which is expected to fail.

# In front of etcd, a writer's transaction over two prefixes has less room than the manual says

Status: open.

**Found by** a model tester of the fixes to rights, schemas and collections.

**How it showed.** A writer compared and put 124 keys under two recorded prefixes, and got `too many operations`, in 4 of 4 runs. 122 fit. [The manual](../../docs/limits.md#the-etcd-api) allowed 124, and now gives the true room.

**Cause.** Each written prefix adds a condition (`crates/etcd/src/rights/rules.rs:221`), which counts in both the outer and the nested transaction.

**Why no fixed room is possible.** etcd gives a nested transaction only what the outer one leaves, so at most 128 compares can guard one write, however they are nested.
The listings take one. Each prefix's record takes another, since a range over two records would hold the objects between them. So 124 of the caller's own cannot fit with four prefixes.

**Rejected, by reasoning.** Comparing only the listings would let a writer past a record that was written without its listing. One nested transaction for each condition would pass the script, and fail with a third prefix.

**Test.** `bugs/scripts/txn_over_two_prefixes_has_less_room.py`, which is expected to fail.

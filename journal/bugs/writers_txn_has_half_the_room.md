# In front of etcd, a writer's transaction of 64 keys got "too many operations"

Status: fixed.

**Found by** a model tester of the clients and connectors.

**How it showed.** At a cache with TLS in front of etcd 3.7.4, a `--writer` compared 64 keys, put them on success, and got them on failure, as etcd's STM does. It got `too many operations in txn request` in 4 of 4 runs,
and on etcd 3.5.36 too. With 63 keys it succeeds. With 64 it succeeds for an administrator, on Tidemark's store, and with 0.6.0.
[The manual](../../docs/limits.md#the-etcd-api) allows 126 operations in a branch, and the changelog asks to raise `--max-txn-ops` only for 127 or more.

**Cause.** The cache moves the failure branch into a nested transaction (`crates/etcd/src/rights/conditions.rs:62`). etcd gives that only the room which the outer one leaves: 128 less its longest list.

**Fix.** A failure branch that only reads is no longer nested. An empty transaction with the conditions goes before it, and the answer is dropped if those did not hold.

**Test.** `a_writer_may_compare_put_and_otherwise_get_over_a_hundred_keys`, and `bugs/scripts/writers_txn_has_half_the_room.py`.

**Cost.** The conditions still take room: 124 compares fit, where the manual had said 126. A failure branch that writes has to be nested, so it still shares etcd's room with the longest other list.

**Rejected, by reasoning.** Nesting each write by itself would need the whole answer to be held and rewritten.

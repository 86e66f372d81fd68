# After etcd was rolled back, a cache takes an update from a version that it calls too old, and a confirmed write is lost

Status: fixed.

**Found by** a model tester of restores of etcd, forwarded reads and locks.

**How it showed.** etcd started from an older copy of its disk while no cache ran. A confirmed write to a config map got the number of a lost version. A new cache answered a watch from that number with 410, but an update from the lost version with 200, and the confirmed write was gone. A precondition must keep a writer from replacing a version that it has not seen. It showed in 3 of 3 runs, and not if a cache kept running. 0.6.0 has it too.

**Cause.** `crates/cache/src/http/write/swap.rs:70` asks for the verdict on `i64::MAX`, so the floor never applies to a write. By reading, `crates/etcd/src/old_revisions.rs:76` does the same for transactions, and `crates/gateway/src/named_revision.rs:21` ignores the floor too. Refusing every precondition below the floor would not do, since each unchanged object has such a version.

**Fix.** The note now holds the [unwitnessed revisions](../restores-of-etcd.md#the-floor), which are the only ones that two histories can both have given to a stored version. Before a cache applies a write over HTTP that has such a version as its precondition, it puts the key again as it is (`crates/cache/src/http/write/swap.rs`). The precondition then fails by itself, and whoever reads again has a revision beyond doubt. For [transactions](lost_bound_passes_compare.md) and [forwarded writes](other_version_passes_lost_precondition.md), the same was [withdrawn](../restores-of-etcd.md#preconditions-after-a-restart).

A version that is written after a cache has found the restart is [another bug](prompt_cache_resumes_across_rollback.md).

**Test.** `TestNoPreconditionOverHTTPMatchesAVersionThatHasTheRevisionOfALostOne`, and `bugs/scripts/revision_below_floor_passes_precondition.py`.

**Cost.** After a restart of all of etcd, the first such update of an object gets a conflict, and makes one event without a change.

**What lost.** Putting all such keys at once would also guard direct writers, but takes up to 100,000 writes just when etcd has come back.

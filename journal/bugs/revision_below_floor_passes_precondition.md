# After etcd was rolled back, a cache takes an update from a version that it calls too old, and a confirmed write is lost

Status: fixed.

**Found by** a model tester of restores of etcd, forwarded reads and locks.

**How it showed.** etcd started from an older copy of its disk while no cache ran. A confirmed write to a config map got the number of a lost version. A new cache answered a watch from that number with 410, but an update from the lost version with 200, and the confirmed write was gone. A precondition must keep a writer from replacing a version that it has not seen. It showed in 3 of 3 runs, and not if a cache kept running. 0.6.0 has it too.

**Cause.** `crates/cache/src/http/write/swap.rs:70` asks for the verdict on `i64::MAX`, so the floor never applies to a write. By reading, `crates/etcd/src/old_revisions.rs:76` does the same for transactions, and `crates/gateway/src/named_revision.rs:21` ignores the floor too. Refusing every precondition below the floor would not do, since each unchanged object has such a version.

**Fix.** The note now holds the [unwitnessed revisions](../restores-of-etcd.md#the-floor), which are the only ones that two histories can both have given to a stored version. Before a write that may have a precondition reaches such a version, the cache puts the key again as it is (`crates/etcd/src/doubted_versions.rs`). The precondition then fails by itself, and whoever reads again has a revision beyond doubt. That holds for writes over HTTP, for transactions, and for writes that are passed on to kube-apiserver. A transaction is refused if no such put can help: it compares a range or a creation, or its caller may not write the key. The keys of locks are exempt, since their names say whose they are.

A version that is written after a cache has found the restart is [another bug](prompt_cache_resumes_across_rollback.md). In front of kube-apiserver, nothing is put for an anonymous caller, a node's lease, or the deletion of a whole collection.

**Test.** `TestNoPreconditionMatchesAVersionThatHasTheRevisionOfALostOne`, `TestGatewayPassesOnNothingThatGoesOnFromARevisionOfARolledBackEtcd`, and `bugs/scripts/revision_below_floor_passes_precondition.py`.

**Cost.** After a restart of all of etcd, each such object gets one event without a change, and its first update one conflict. A cache in front of kube-apiserver whose user may not write the key refuses that update. `tidemark accept-restore` ends all these refusals.

**What lost.** Putting all such keys at once would also guard direct writers, but takes up to 100,000 writes just when etcd has come back.

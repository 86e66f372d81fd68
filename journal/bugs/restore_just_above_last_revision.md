# A new history just above the last revision used that revision again

Status: fixed.

**Found by** a model tester who checked a record of clients' requests against the promises.

**How it showed.** The old history ended at L, and the operator gave `--revision L+1`. Up-to-date etcd watchers resumed in silence, and reads at L gave other contents. `--first-revision` did the same.

**Cause.** `Raise(N)` gives the restored state the revision N - 1, and makes N an empty revision from which a watch may start.

**Fix.** A restore, an import, an overrule and `--first-revision` raise to one above the number that they are given. The command's meaning stays, since old logs and old members must apply it alike.

**Test.** `crates/tidemark/tests/cluster/store/chosen_revisions.rs`. The test of `--first-revision 500` now expects 501.

**Cost.** The first revision is one higher than the flag says.

**Tried and failed.** Nothing.

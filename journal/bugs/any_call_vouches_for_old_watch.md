# After a restore of etcd, any call vouched for an old watch

Status: fixed.

**Found by** a model tester of [the fix for reissued revisions](noticed_restore_resumes_old_revision.md).

**How it showed.** A client came back after a restore without `--bump-revision`, granted itself a lease, and later watched from its old revision. The watch was served, and the client kept pods that were gone.

**Cause.** A connection that had made any call in the new history could watch from every later revision.

**Fix.** It must have read the watch's keys at the watch's start (`crates/etcd/src/reissued.rs`).

**Test.** `crates/tidemark/tests/cluster/reissued_revisions.rs`.

**Cost.** Until etcd has passed the old history, a watch from the revision of a write is cancelled. The record of reads takes up to 64 MiB.

**Tried and failed.** Nothing.

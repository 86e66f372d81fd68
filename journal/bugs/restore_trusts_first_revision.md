# After a restore of etcd, the cache's first revision was trusted

Status: fixed.

**Found by** a model tester of [the fix for reissued revisions](noticed_restore_resumes_old_revision.md).

**How it showed.** The restored etcd had taken writes up to R when the cache noticed. A page and an etcd watch from the old history's R were served from the new one.

**Cause.** The revision at which the cache took up the new history did not count as used twice.

**Fix.** It does, if the old history had come that far.

**Test.** `crates/tidemark/tests/cluster/reissued_revisions.rs`.

**Cost.** A watch from that revision needs a read on its connection, like those after it.

**Tried and failed.** Nothing.

# An import said "verified" although a key was written during its comparison

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** A writer changed the last key while the import was comparing. The command exited 0, and the store had the old value. `export` had the same code.

**Cause.** The comparison reads one revision, takes as long as the copy, and was the last look at the source.

**Fix.** The last step of both commands reads the source's events since that revision. Any but the end of a lease, or a cache's own key, fails the command by name. An import does it after its snapshot is on the disk, just before it names the member.

**Test.** `crates/tidemark/tests/cluster/store/late_writes.rs`, which forces a put, a delete and a revocation into the comparison.

**Cost.** One watch, if the revision has moved. A write after the last step cannot be seen by a command that has ended.

**Tried and failed.** Nothing.

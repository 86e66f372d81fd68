# Lost revision passes precondition

Status: open.

**Found by** a model tester of defaults and documented caveats.

**How it showed.** A cache that is refusing all reads from revisions takes an update whose `resourceVersion` is from the lost history, and a confirmed field is overwritten. It takes a restore of etcd with etcdutl's defaults, and a number that is reused for the same key.

**Cause,** with the lines of e512f444. The verdict is read only for reads (crates/cache/src/http/resume_point.rs:89, crates/cache/src/etcd_side.rs:126), and not in crates/cache/src/http/write/swap.rs.

**Fix.** None has been tried.

**Test.** `bugs/scripts/lost_revision_passes_precondition.py`, which is expected to fail.

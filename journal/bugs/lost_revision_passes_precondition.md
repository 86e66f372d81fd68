# Lost revision passes precondition

Status: fixed.

**Found by** a model tester of defaults and documented caveats.

**How it showed.** A cache that is refusing all reads from revisions takes an update whose `resourceVersion` is from the lost history, and a confirmed field is overwritten. It takes a restore of etcd with etcdutl's defaults, and a number that is reused for the same key.

**Cause,** with the lines of e512f444. The verdict is read only for reads (crates/cache/src/http/resume_point.rs:89, crates/cache/src/etcd_side.rs:126), and not in crates/cache/src/http/write/swap.rs.

**Fix.** While revisions are in doubt, a cache refuses updates, patches and deletions over HTTP, and transactions that compare a revision. Each attempt to send one checks that again. Tidemark's own keys are exempt, since caches record the restore in them. In front of kube-apiserver it refuses PUT, PATCH and DELETE while revisions are known to be reused, except on nodes' leases. Writes that pass no cache stay unguarded.

**Test.** `etcd_api::late_calls::no_precondition_is_compared_while_etcd_may_reuse_revisions`. The refusal in front of kube-apiserver has no test yet. The script is `bugs/scripts/lost_revision_passes_precondition.py`.

**Cost.** No such write works after a bad restore until the operator acts.

# A move that failed could leave its source read-only

Status: fixed.

**Found by** a model tester of the operator's tools, as a lead. No release has it.

**How it showed.** The member of etcd that had raised the alarm was killed. The import failed, and left the other two refusing writes. In a second case the request to raise the alarm was held up. The import logged "the source takes writes again" and failed, and then the request arrived.

**Cause.** The alarm was lowered in one attempt, at the address that had just failed. And a request without an answer was taken to have had its effect, or none, by then.

**Fix.** The command chooses among its addresses again, checks the cluster's id, and tries for 20 s. If that fails, its error says so and names the remedy.

A request that is still on its way cannot be withdrawn: etcd's Alarm call takes no condition. So whenever the raising was neither confirmed nor refused, the error says that it may yet take effect.

**Test.** The two tests `a_failed_move_*` in `crates/tidemark/tests/cluster/store/late_writes.rs`, and `bugs/scripts/failed_move_leaves_source_read_only.py`.

**Cost.** A move whose source is gone takes about 20 s longer to fail.

**Tried and failed.** Nothing.

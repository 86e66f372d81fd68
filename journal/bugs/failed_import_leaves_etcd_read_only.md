# A failed import left etcd read-only when its member died

Status: fixed.

**Found by** a model tester of the operator's tools. No release has it.

**How it showed.** The member of etcd that an import talked to died while the data directory was being written. The import failed, and the other two members refused every write.

**Cause.** The alarm was lowered in one attempt, at the dead member.

**Fix.** [The same](failed_move_leaves_source_read_only.md) as for a member that dies at the alarm: the command tries all its addresses.

**Test.** `a_failed_move_keeps_trying_to_lower_the_alarm` in `crates/tidemark/tests/cluster/store/late_writes.rs`, and `bugs/scripts/failed_import_leaves_etcd_read_only.py`.

**Cost.** None beyond that fix's.

**Tried and failed.** Nothing.

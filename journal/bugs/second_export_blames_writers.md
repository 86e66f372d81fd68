# A second export of a read-only store could fail, and blame its writers

Status: fixed.

**Found by** a model tester who attacked the fix that had brought it. No release has it.

**How it showed.** A first export had left the store read-only. In a second, a lease of 6 s ran out in the copy, and the command failed with "stop every writer". After `etcdctl alarm disarm` the source's leases end as usual.

**Cause.** No lease ends in a read-only store, and the comparison excused only a key whose lease had ended at the source (`crates/tidemark/src/migrate/verify.rs`).

**Fix.** If the store was read-only before its leases were read, a lease counts as expired once its time is up. The export fails if the alarm has been lowered by its end.

A copy that lacks such a key is right. A read-only store refuses renewals, so the last one that was confirmed came before the lease was granted in the copy, and a whole TTL has passed since. etcd answers renewals under its alarm, so the rule goes by our store's status and not by the alarm.

**Test.** `a_lease_that_nobody_could_renew_may_run_out_in_the_copy_of_a_read_only_store` in `crates/tidemark/tests/cluster/store/late_writes.rs`, and `bugs/scripts/second_export_blames_writers.py`.

**Cost.** One or two more calls.

**Tried and failed.** Nothing.

# A second export of a read-only store can fail, and blame its writers

Status: open.

**Found by** a model tester who attacked the fix that had brought it. No release has it.

**How it showed.** A first export had left the store read-only. In a second, a lease of 6 s ran out in the copy, and the command failed with "stop every writer". After `etcdctl alarm disarm` the source's leases end as usual.

**Cause.** No lease ends in a read-only store, and the comparison excuses only a key whose lease has ended at the source (`crates/tidemark/src/migrate/verify.rs`).

**Fix.** None has been tried yet. The comparison could excuse such keys if the source was read-only from the start.

**Test.** `bugs/scripts/second_export_blames_writers.py`, which is expected to fail.

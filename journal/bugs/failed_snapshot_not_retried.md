# A snapshot that had failed was not tried again

Status: fixed.

**Found by** a model tester of the store's core.

**How it showed.** It had come due by the work of replaying the log. After it failed and the writes ended, none was written.

**Cause.** That work was counted from zero again when the snapshot began.

**Fix.** A failed snapshot is due again after five election timeouts, whatever has been counted since.

**Test.** `disks::a_snapshot_that_failed_is_tried_again_without_further_writes` in `crates/consensus/tests/cluster` failed without the fix. The script is `bugs/scripts/failed_snapshot_not_retried.py`.

**Cost.** None.

**Tried and failed.** Nothing.

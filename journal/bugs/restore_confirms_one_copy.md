# A restored cluster confirmed writes that had one copy

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** The restored member confirmed a write while the two others were copying, and then lost its disk. The write was gone.

**Cause.** It was the only voter until the others had caught up, and served at once.

**Fix.** No member of a restored cluster serves until the voters keep as many copies as all members would. See [empty disks](../recovery.md#empty-disks).

**Test.** `refilling::a_restored_cluster_confirms_no_write_that_has_too_few_copies` in `crates/consensus/tests/cluster` failed without the fix. The script is `bugs/scripts/restore_confirms_one_copy.py`.

**Cost.** After a restore or an import, clients wait until one of two, or three of four, other members have copied the data.

**Tried and failed.** Nothing.

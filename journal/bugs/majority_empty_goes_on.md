# The store went on with two of three disks empty

Status: fixed.

**Found by** a model tester of the store's core.

**How it showed.** A second disk was lost while the first was being refilled. All three then served the third member's old state, under the same cluster id.

**Cause.** A member stopped counting as empty as soon as it had taken a term.

**Fix.** The `member` file marks the disk as blank until it holds all that the member may have promised. See [empty disks](../recovery.md#empty-disks).

**Test.** `refilling::a_disk_that_is_being_refilled_still_counts_as_lost` in `crates/consensus/tests/cluster` failed without the fix. The script is `bugs/scripts/majority_empty_goes_on.py`.

**Cost.** Two more writes of the `member` file for each refill.

**Tried and failed.** Nothing.

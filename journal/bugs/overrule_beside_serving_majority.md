# A serving majority gave up its writes to an overrule

Status: fixed.

The fix below has been replaced: [only the operator chooses between histories](../choosing-a-history.md).

**Found by** a model tester of the known issues.

**How it showed.** One member was cut off and overruled. The two others confirmed a write, and set it aside when the network healed.

**Cause.** A member obeyed an overrule whatever it had done since.

**Fix.** A member that has logged a write since the overrule stops and keeps its data, also across restarts. The operator chooses. See rule 4 of [the overrule](../recovery.md#the-overrule).

**Test.** `overrules::members_that_wrote_after_an_overrule_stop_and_keep_their_writes` in `crates/consensus/tests/cluster` failed without the fix. The script is `bugs/scripts/overrule_beside_serving_majority.py`.

**Cost.** Such members no longer rejoin by themselves. Each record of the log has 9 more bytes.

**Tried and failed.** Nothing.

**Since 0.6.0,** which works otherwise here, the test is `members_that_wrote_after_an_overrule_pause_and_keep_their_writes`.

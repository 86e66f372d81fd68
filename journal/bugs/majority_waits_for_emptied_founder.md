# The way to keep a majority's writes lacked its last step

Status: fixed.

The fix below has been replaced: [only the operator chooses between histories](../choosing-a-history.md).

**Found by** a model tester of this release's fixes. No release had it.

**How it showed.** A majority had stopped for an overrule. The operator stopped the overruled member and emptied it, as the manual and `/readyz` said. The majority stayed down.

**Cause.** Both left out that the emptied member must be started again. Only its report shows that it is empty. A founder that is merely silent may be cut off and serving, so the majority must not go on then.

**Fix.** The message and the manual have that step. If the machine is gone for good, an overrule on the majority keeps its writes, which the manual now says too.

**Test.** `overrules::members_that_wrote_after_an_overrule_stop_and_keep_their_writes` in `crates/consensus/tests/cluster` checks the message and follows it. `bugs/scripts/majority_waits_for_emptied_founder.py` does what `/readyz` says, and failed without the fix. The tester's version always left the step out.

**Cost.** None.

**Tried and failed.** Nothing.

**Since 0.6.0,** which works otherwise here, the test is `members_that_wrote_after_an_overrule_pause_and_keep_their_writes`.

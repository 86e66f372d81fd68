# A CRD that stopped serving a version held up its other versions for 3 s

Status: fixed.

**Found by** a model tester of the first fixes.

**How it showed.** A list of the remaining version took 4.3 s in place of 1.3 s, and the old version's watchers got 410.

**Cause.** The survey [waited for the old version's history](deleted_kind_loses_deletions.md), which [waited for that survey](bookmark_past_new_definition.md).

**Fix.** It waits only for a kind whose definition is gone. A version that is no longer served ends like any other change of a CRD.

**Test.** `TestGatewayEndsTheWatchOfAVersionThatIsNoLongerServedWithoutWaiting` in `compat/suite` failed without the fix. The script is `bugs/scripts/unserved_version_stalls_survey.py`.

**Cost.** Nothing.

**Tried and failed.** Nothing.

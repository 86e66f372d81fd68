# A stray made founders exit as removed

Status: fixed.

**Found by** seed 516 of the simulation, which was then changed to accept that exit. A model that read the history of the tests asked for the check back.

**How it showed.** Three founders were killed in their first election. One was then started by mistake as a store of its own. The others exited with status 3, as removed.

**Cause.** A member that has no history yet took any cluster's list of members for its own cluster's, and that list left it out.

**Fix.** Such a member believes a list only if it names this member, as a member or among the removed, or if its own log holds that history. Otherwise it waits for that peer, as for any that keeps another history.
The simulation fails on that exit again.

**Test.** `forks::a_stray_at_a_founders_url_removes_no_other_founder` in `crates/consensus/tests/cluster` failed without the fix. The script is `bugs/scripts/stray_removes_founder.py`.

**Cost.** A founder that never finished its first boot, and that the cluster has removed and since forgotten, waits instead of exiting. It serves nothing.

**Tried and failed.** Nothing.

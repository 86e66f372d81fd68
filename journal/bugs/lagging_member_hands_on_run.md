# A lagging member vouched for members on older disks

Status: fixed.

**Found by** a model tester of [the id for a cluster's run](busy_cache_misses_rolling_restart.md). That fix had brought the bug, and no release has it.

**How it showed.** One member of three hung, and missed a write. The other two went back to older disks, and it woke, and then went back too. A cache that had been paused compared nothing, and listed a pod that the store had lost.

**Cause.** A member took the id from any one running voter. It had then caught up only with what was left.

**Fix.** It takes the id only from half of the voters or more, since every confirmed write is on one of those. When most voters have none, the one with the lowest member id begins a new run. Members that had heard it before that join the run on its word alone.

In the script's case `stays`, the lagging member runs on, and the cache goes on with that process. Most disks have then lost what they had synced, which the promises exclude, and not all have gone back, which is what a cache promises to notice. The case does not depend on the id.

**Test.** `continuity::a_member_that_has_missed_a_write_does_not_vouch_for_older_disks` failed without the fix. The script is `bugs/scripts/lagging_member_hands_on_run.py`.

**Cost.** While one member of three is down, a restart of another hands no id on. A cache then trusts it because it has seen it beside the third, or else compares.

**Tried and failed.** Nothing was built. Having a cache compare whenever most voters were down would cover `stays`. It would also stop reads after every such restart, for a fault that the store itself does not survive.

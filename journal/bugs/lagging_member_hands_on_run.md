# A lagging member vouched for members on older disks

Status: fixed.

**Found by** a model tester of [the id for a cluster's run](busy_cache_misses_rolling_restart.md). That fix had brought the bug, and no release has it.

**How it showed.** One member of three hung, and missed a write. The other two went back to older disks, and it woke, and then went back too. A cache that had been paused compared nothing, and listed a pod that the store had lost.

**Cause.** A member took the id from any one running voter. It had then caught up only with what was left.

**Fix.** It takes the id only from half of the voters or more, since every confirmed write is on one of those. When most voters have none, the one with the lowest member id begins a new run. Members that had heard it before that join the run on its word alone.

The script's case `stays` breaks no promise. There the lagging member runs on, and the cache goes on with that process and lists the lost pod, as 0.4.0 does too.

- Two of three disks have lost a write that they had synced. [The promises](../../docs/guarantees.md#what-the-promises-rest-on) rest on a majority keeping it, and the store itself loses that write.
- A cache promises to notice if all members go back. Here the process that it follows never did, so the case does not depend on the id.
- No member can tell: each has the disk and the memory that it would have if the write had never been made, and the two others had merely restarted.

**Test.** `continuity::a_member_that_has_missed_a_write_does_not_vouch_for_older_disks` failed without the fix. The script is `bugs/scripts/lagging_member_hands_on_run.py`.

**Cost.** While one member of three is down, a restart of another hands no id on. A cache then trusts it because it has seen it beside the third, or else compares.

**Tried and failed.** Nothing was built. Having a cache compare whenever most voters were down would cover `stays`. It would also stop reads after every such restart, for a fault that the store itself does not survive.

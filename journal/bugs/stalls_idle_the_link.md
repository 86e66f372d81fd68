# A cache on a busy host left its link nearly idle

Status: fixed.

**Found by** [a run between machines](../ultra.md).

**How it showed.** An edge's virtual machine lost 60% of its time to its neighbours. Its pace fell from 700 to 15 MB/s, and its crowds got events 5 to 10 s late with no fault.

**Cause.** While the machine stands still, every acknowledgement is late, as on a full link. Each stall cut the pace deeply, and the next came before it had grown again.

**Fix.** After deep cuts the pace returns quickly to what the link has carried before. And if the link carried far less than when it was last full, acknowledgements may be later for about a second.

**Test.** `scheduler::tests::a_host_that_stands_still_half_the_time_still_uses_the_other_half`.

**Cost.** In a model, a link that really loses three quarters of its speed has queues of up to 0.2 s for up to three seconds, where it had them for under one.

**Tried and failed.** Either half of the fix alone. With stalls of 25 to 60 ms for 60% of the time, each used under a tenth of what was left, and both together 45%.

# A store that was short of processor time confirmed no writes

Status: open. The fix below helps, but not enough. On one machine, 0.8.0 confirmed 31%, 46%, 46%, 47% and 74% of its commits in five runs, and 0.7.0 confirmed 31%, 33% and 46%. The script asks for half.

**Found by** model testers, twice, on machines that were overloaded.

**How it showed.** Three members with a seventh of a core each were offered 4,000 writes a second, by clients that gave up after 2 s and tried again. 3f3ded34 committed 1,441 a second, and confirmed none.

**Cause.** A write whose client had left no longer counted against admission, although it was still in the log or waited for the applier. So the retries kept that backlog longer than any timeout.
A queue that serves the oldest first also gives its turns to the writes that are about to time out.

**Fix.** Such a write keeps its seats until the member has caught up. And after a timeout, callers of that kind are refused where they would have to queue, until the overload
has passed or for a minute. Those that were queued already are refused too. In the simulated test, 31 of 926 commits were confirmed without the fix, and over three quarters with it.

| Build | Committed a second | Confirmed |
| --- | --- | --- |
| 3f3ded34 | 1,441 | 0 |
| With [the fair queue](../fair-queue.md) | 1,413 | 750, and in another run under 50 for 15 s on end |
| With the first form of this fix too | 1,312 | 988 |

**Test.** `clients_that_time_out_and_try_again_still_get_most_commits_confirmed` in `crates/store/tests/slow_disk.rs`. The script is `bugs/scripts/starved_store_confirms_nothing.py`.

**Cost.** Meanwhile a burst of more than 8 MiB of writes gets `too many requests` where it would have waited.

**Tried and failed.** Refusing for a fixed 10 s confirmed only 150 of 290 in the test, since each return to queueing wastes seconds. Still serving the old queue confirmed 163 of 233.
We first suspected the snapshot, since the collapse began when one did. It only took the last spare processor time.

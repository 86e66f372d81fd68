# A cache that slept through two rollbacks of etcd resumes a watch from the history in between

Status: open.

It is narrowed: a cache that has not heard from etcd for a minute now refuses this resume, as a restarted one does. The script swaps the disks in under 2 s, and still shows it.

**Found by** a model tester of 0.7.0.

**How it showed.** A cache was paused. etcd started from an older copy of its disk, and a client listed at a second cache, which then stopped for good. etcd got its first disk back, and the first cache woke. It served the client's resume: the client kept a lost pod and missed others, with no error.

**Cause.** The woken cache finds its own history whole, under new processes, and so vouches for the revisions that it had seen. A plain restart of etcd looks the same: the same disk, and one more term. Only the second cache's [witness](../witness.md) knows better, and it never returns.

**What was tried.** Each way has the woken cache set [the floor](../restores-of-etcd.md#the-floor), as a starting one does.

| It does so | The script | Cost |
| --- | --- | --- |
| If more than one term has gone by | Not built. The first disk's term rises by just one | |
| After every restart of all of etcd | Passes | Every such restart expires resumes at caches that ran through it. [Two](starting_cache_expires_witnessed_revisions.md) [fixed](chained_cache_expires_witnessed_revisions.md) bugs came back, and two tests of the suite failed |
| If its own ticks show a pause of 400 ms. The script's took 0.95 to 1.8 s in five runs | Passes | In the first run of the suite on a busy machine, a cache that nobody had paused expired a resume after a plain power cut, presumably for being starved. And a cache that is cut off shows no pause |
| If it has had SIGCONT | Not built | It would pass the script, and miss every other way of being away |
| **If etcd has not answered for a minute** (kept) | Fails | An outage of all of etcd that lasts longer makes clients list again |

An operator needs more than a minute to swap the disks twice, so the last way covers what a person would do.

**Why no floor closes it.** The floor covers only the revisions that the returned disk has reached. With 15 writes in the history in between, and a resume after etcd had passed them, the fault showed even with a floor after every restart.
The [proof for one rollback](prompt_cache_resumes_across_rollback.md) holds for any lost history whose caches never return: to refuse it, a cache would have to refuse every revision after every power cut.

**Why the second cache cannot close it either,** by reasoning. All that it writes to etcd goes with the disk. It could tell the first cache directly, but that one may be cut off.
To wait for its answer would let one dead cache stop all others after every power cut.

**Test.** `bugs/scripts/paused_cache_resumes_across_two_rollbacks.py`, which is expected to fail. `TestACacheThatWasAwayForAMinuteDuringARestartOfEtcdVouchesForNoEarlierRevision` covers the part that is closed.

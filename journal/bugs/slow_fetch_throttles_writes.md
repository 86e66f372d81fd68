# One slow follower that fetched a snapshot set the pace of all writes

Status: fixed.

**Found by** a model that read the code, as a lead.

**How it showed.** In simulated time, with 2 MiB a second towards one empty member of three, 80 MiB of writes took 16.8 s. The two others were healthy.

**Cause.** A frozen state keeps old values in memory, so writes may get only so far ahead of its reader. That reader could be a slow link. The sender gave up only if no part at all moved for 5 s.

**Fix.** A receiver may hold writes up for half a second, and for one more with each 32 MiB that it takes, up to 5 s. Then its transfer ends, and it asks again.

**Test.** `slow_links::a_slow_follower_that_fetches_a_snapshot_does_not_set_the_pace_of_writes` in `crates/consensus/tests/cluster` failed without the fix. There is no script.

**Cost.** Such a follower gets its state only once writes are slower than its link, so the store has one copy fewer for longer. Each of its attempts can pause writes for about half a second.

**Tried and failed.** Nothing.

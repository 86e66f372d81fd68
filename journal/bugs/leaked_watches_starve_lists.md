# One client's thousands of watches stopped everybody's lists

Status: fixed.

**Found by** a model tester, with [a flood](../earlier-checks.md#floods-that-someone-else-wrote) that opens 4,000 watches of all pods a second and closes none.

**How it showed.** On three cores, a controller's sync and an administrator's list stood still until the flood ended, after 7 s. Alone they take under 0.1 s.

**Cause.** A turn was charged only for what its own answer did. A connection with thousands of woken streams seldom got as far as that answer, so it held a core for nothing and stayed first in the queue.
And a crowd's events took no turn on a core, however many watchers a connection had.

**Fix.** A turn is charged for as long as it holds its core. That made the sync 3.1 s. A crowd's reads also count against their connection's allowance, and take turns beyond it while the threads are behind. That made it 0.8 s,
and the administrator's list 1.1 s (one run). A sync in 40 pages still took 3.8 s, and 0.9 once [such watches had a low priority](../fair-queue.md#floods-of-watches).

**Test.** `turns_that_are_held_and_not_used_starve_nobody` in `crates/net/src/scheduler/tests.rs`. The second change only shows in timing, and has no test of its own.
`only_wide_watches_that_are_opened_in_a_loop_have_a_low_priority` in `crates/cache/src/http/flow.rs` covers the priority.

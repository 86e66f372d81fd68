# A cache whose machine was suspended served under a definition that had been dropped

Status: fixed.

The fix and the tests below have since been replaced by [one record in the feed](../definitions-in-the-feed.md), and the script follows that.

**Found by** the model that wrote [the lease on the record of definitions](woken_cache_crosses_definition.md), which left this gap.

**How it showed.** A cache was stopped together with its monotonic clock while another started with a new file. A client listed at it as it woke, resumed at the other with no 410, and kept the wrong objects. The script stops the clock with a preloaded library, and suspends no real machine.

**Cause.** The lease went by the monotonic clock, which on Linux stands still in a suspension.

**Fix.** The lease also counts the time by which `CLOCK_BOOTTIME` is ahead of that clock.

**Test.** `a_lease_runs_out_while_the_machine_is_suspended` in `crates/cache/src/http/definitions/lease.rs`.

**Cost.** Each write of a watcher reads two more clocks, which takes 66 ns.

**Tried and failed.** It does not help [if all clocks stop](paused_machine_crosses_definition.md).

**Since 0.6.0,** which works otherwise here, the test is `a_cache_that_was_paused_hands_out_no_later_revision_under_its_old_definition`.

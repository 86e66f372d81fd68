# A lease's time left was overstated while commits were slow

Status: fixed.

**Found by** a model tester of the store's core. No release had it.

**How it showed.** The followers stood still for 0.35 s. LeaseTimeToLive said that 5 s were left, and the key went after 4.64 s. No lease ended before its time.

**Cause.** The leader answered from its last tick. It waits for a commit between ticks, and the next one counts that wait at once.

**Fix.** The answer also subtracts the time since the last tick, up to the 2 s that one tick can count (`crates/store/src/expiry/`). When leases end has not changed.

**Test.** `time_that_the_next_tick_will_count_is_not_shown_as_left` in that file failed without the fix. The script is `bugs/scripts/time_to_live_is_overstated.py`.

**Cost.** While commits stall, the time left can be understated by up to 2 s more.

**Tried and failed.** Nothing.

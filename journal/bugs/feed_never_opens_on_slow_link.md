# A cache's feed never opens over a long link

Status: fixed.

**Found by** a model tester of large fleets.

**How it showed.** With a round trip of 0.54 s the feed never opened, and with 0.9 s no probe was answered.

**Cause.** Opening got 1.5 s however long the link was. The first probe got 3 s for five round trips.

**Fix.** The feed's time limits grow with the probes' round trip, and each call of the first probe has 3 s of its own.

**Test.** `slow_members::a_cache_follows_a_store_whose_every_call_takes_long`.

**Cost.** On a long link a silent member is left later, by a few round trips.

**Tried and failed.** Nothing.

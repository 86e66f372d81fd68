# Writes through a cache wait while it compares its state

Status: no bug. It is a cost of [the comparison](quiet_cache_misses_rollback.md), which 0.4.0 did not make.

**Found by** a model tester of the operator's tools.

**How it showed.** After a restart of the only member, a cache with 400,000 pods on a link of 1 Gbit/s passed no write on for 16 s.

**Cause.** Until the comparison has ended, the server may be on an older disk. It would acknowledge a write, which is lost when the operator puts the right disk back. 0.4.0 loses such writes in the script. A compare on a revision that the cache has served could also hold there for another value.

**Fix.** None, since the wait is needed and bounded. A write ends with its call, or gets `Unavailable` after 10 s, and at once when the cache has had no proof for that long. It has then not been sent, and is never applied later.

**Test.** `continuity::a_write_waits_for_the_comparison_for_a_limited_time_and_is_never_applied_once_refused`, and `bugs/scripts/writes_wait_for_comparison.py`.

**Cost.** After a restart of all members, or the loss of all connections to etcd, a cache takes no write for about as long as a list of everything takes. Clients that write to the members do not wait.

**Tried and failed.** Nothing.

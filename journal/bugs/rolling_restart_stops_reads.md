# A quick rolling restart makes a cache compare its whole state

Status: fixed.

**Found by** a model tester who attacked the rule of [trust](../trust.md). That rule had brought the bug, and no release has it.

**How it showed.** Three members were restarted in turn, each once the last was ready. With 24 MB on links of 4 MB/s, the cache refused consistent reads for 13 s.

**Cause.** A cache connected to a restarted member only every 10 to 20 s. When its own member went last, it knew none of the processes.

**Fix.** It checks its idle connections every 0.2 s, replaces a broken one, and sends a probe at once, which vouches for it. That left a race, which members now [remove themselves](busy_cache_misses_rolling_restart.md).

**Test.** `continuity::a_rolling_restart_costs_no_comparison`.

**Cost.** Each member that a cache is not using gets five greetings a second from it. They pass no barrier.

**Tried and failed.** A check each second. The script restarts a member in less, and still showed the fault.

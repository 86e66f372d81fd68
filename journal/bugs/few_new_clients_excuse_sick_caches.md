# A few new clients kept sick caches from giving their watchers away

Status: fixed. No release had it.

**Found by** a model tester of [the rules for storms](../shedding-in-storms.md).

**How it showed.** Two of three caches stood still for most of the time, and 20 short-lived clients came to each every 20 s. Both kept their weight and all their watchers for 45 s.
With such clients every 5 s, a single sick cache took 10 to 26 s to give its watchers away.

**Cause.** A storm excused a cache's delay for as long as half of its peers had a queue, so the two excused each other. And every small crowd began a new storm, even at a cache that was late already.

**Fix.** It takes more than half of the peers, and a crowd of at least 32 new or waiting clients. After a cache's first 30 s, a crowd begins no storm while the cache is far later than its peers.

**Test.** `two_sick_caches_of_three_do_not_excuse_each_other_after_a_crowd` and `a_crowd_does_not_excuse_a_cache_that_was_late_before_it` in `crates/load/tests/shedder.rs`, and the script.

**Tried and failed.** Without the least size of a crowd, the second cache still took over 20 s in one run of two, on a busy machine.

**Cost.** The first of three caches to finish a storm now starts the others' overtime.

# Resumes stall behind two caches that name each other

Status: fixed.

**Found by** a model tester of how caches and edges choose their upstream.

**How it showed.** The manual says that an edge resumes a watch if the store has the events. Two caches named each other and an inner cache, and nothing failed. One or two of 60 resumes at an edge behind them waited 2 to 7 s, in 5 runs of 5. If the two name only the inner cache, the longest wait is 0.3 s.

It is worse once both have [left the inner cache as slow](burst_slows_reads_in_ring_of_caches.md). In one such run, 13 of 18 resumes from a compacted revision waited 7 to 15 s, and two of those got 429. Before 193863af and 751f1222, all 18 were answered within 0.1 s.

**Cause.** A cache that lacks a past asks its upstream (`crates/etcd/src/slices/older.rs:77`), over a lane to any address. The other cache may ask the first in turn. That join waits at `crates/mirror/src/source/earlier_past.rs:42` for the very ask that led to it. Only a timeout ends the wait. The edge may meanwhile mark its healthy cache as slow, and move all its slices.

**Fix.** A full cache behind other caches asks for slices and for the past of all keys only the one that answers its probes, unless that fails. A probe is answered only by way of the store, so that choice forms no lasting ring. The feed's member would not do, since two caches can feed each other while nobody writes.

**Test.** `a_chained_cache_asks_for_the_past_where_its_probes_are_answered` in `crates/tidemark/tests/cluster/slow_members.rs`, and `bugs/scripts/ring_of_caches_stalls_resumes.py`.

**Cost.** A starting chained cache takes its slices from one upstream. Its copy still comes from all, as do an edge's slices. That was not timed.

**What failed.** At first only the opening of a lane followed that rule, and the script still failed in 1 run of 3. By reading, a lane could stay at the other cache once it was there, and went there on a mere "not yet".

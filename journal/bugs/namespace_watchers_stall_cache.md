# Idle watchers of namespaces stall a cache for seconds after a large deletion

Status: fixed.

**Found by** a model tester of the core.

**How it showed.** 2,000 agents watched the namespaces of a standalone cache with four cores. A client deleted 200,000 pods in one call, which changed no namespace.
A get of one config map then took 20 s in one run and 4.5 s in another, and the cache used 44 s and 10 s of processor time. If the agents watch services, the get takes 0.2 s.
0.6.0 does not have it: there it takes 0.2 s too. [The manual](../../docs/guarantees.md#the-five-promises) says that an overloaded cache queues requests fairly.

**Cause.** Since [the last fix](namespace_watch_resumes_inside_batch.md), each watch of namespaces has its own task, `keep_up` (`crates/mirror/src/source/namespaces/mod.rs:78`). That calls `transitions`,
which walks every event of every collection. So the work is watchers times events. It runs on the threads that serve requests, does not yield, and is in no queue.
One shared window of transitions would do that work once.

**Fix.** The first watcher to need a run of revisions walks it, and the others take their part of the result. Each watcher's cursor had walked the events too, and is no longer read.

**Cost.** Each watch still wakes ten times a second. A resume from before the shared run walks the events from there again.

**Test.** `watchers_at_different_revisions_get_their_own_part_of_one_walk` in `crates/mirror/src/source/namespaces/known.rs`, and `bugs/scripts/namespace_watchers_stall_cache.py`.

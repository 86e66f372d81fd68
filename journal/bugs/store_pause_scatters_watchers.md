# A pause of the store sent watchers from cache to cache

Status: fixed.

**Found by** a model tester of sick machines.

**How it showed.** While all members were frozen for 40 s, each agent made 16 new connections. Some stock informers give up for good at a 429.

**Cause.** A cache with no proof refused every resume and closed its connection, although the client had come for want of a better cache.

**Fix.** It still sends its watchers away once. A resume then gets 200 and an empty watch, which ends when the cache has a proof again, or after 15 to 19 s. It has no bookmark, so it vouches for nothing.
If nobody checks `/readyz`, the client may have come back by chance, so it waits about 2 s at first and 10 s later on. Each agent now makes 3.0 connections.

**Test.** `a_cache_that_stays_cut_off_sends_its_watchers_away_and_lets_those_wait_that_come_back` in `crates/tidemark/tests/cluster/cache_faults.rs`. The script is `bugs/scripts/store_pause_scatters_watchers.py`.

**Cost.** If another cache recovers first, a waiting watcher finds it up to 19 s later. Lists and streamed lists still get 429. So may a resume in the seconds before the cache counts as cut off.

**Tried and failed.** Nothing was built. By arithmetic, one schedule of waits for all balancers makes four or five connections, or else leaves a watcher for 15 s beside healthy caches. Holding the response's head back would trip clients that have a timeout on it.

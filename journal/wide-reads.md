# What an edge does with a controller

**Problem.** Behind a plain TCP balancer, any edge may get a controller that reads every pod. An edge that fetched all of them would be a full cache again.

**Two ways were measured,** with `tidemark bench restarts` (Tidewater: 8,000 agents, 20 controllers, 2 GB; three members and three full caches) on one otherwise idle
machine of 32 cores. Each row is one run, on its own seed, and none broke a promise. An edge serves a wide read as a slice if `--slice-bytes` is large enough.

| Controllers' reads | Resume: agents' p99; last controller, s | Relist: the same, s | Store sent in the relist, MB | Largest edge, MB |
| --- | --- | --- | --- | --- |
| No edges | 0.29; 0.48 | 0.80; 4.4 | 1,404 | |
| Passed on by 8 edges | 0.32; 0.73 | 1.5; 7.3 | 1,513 | 405 |
| The same, while the host was short of processors | 0.49; 0.93 | 1.7; 9.2 | 1,473 | 440 |
| Passed on by 16 edges | 0.33; 0.63 | 1.1; 7.0 | 1,459 | 276 |
| As slices on 8 edges | 0.43; 6.1 | 2.3; 9.6 | 4,138 | 2,021 |

**Passing on won.** With slices, each edge that meets a controller copies the collection, so memory and the store's bytes grow with the edges. The slice was served only
once it had arrived. Serving it piece by piece was not built: it could save at most the time of sending, and none of the memory or the bytes. An earlier pair of runs at half
the size, on a machine with a load average of 140, had the controllers the other way round (13.3 s passed on, 4.3 s as slices), with the same picture for bytes and memory.

On one machine passing on costs time, because 40 GB of uncompressed answers cross loopback twice. Between machines they are compressed, and the edge does not touch them.
That has not been measured.

**A shard is served as a slice,** because passed on it would wait for a full cache's whole copy, which is 25 GB for Million. With twenty shard controllers:

| | Resume: agents' p99; last controller, s | Relist: the same, s | Store sent in the relist, MB | Largest edge, MB |
| --- | --- | --- | --- | --- |
| No edges | 0.30; 0.24 | 0.89; 1.6 | 1,840 | |
| 8 edges | 0.35; 0.37 | 2.3; 2.5 | 1,888 | 555 |
| 16 edges, while the host was short of processors | 0.34; 0.34 | 3.1; 3.9 | 1,801 | 473 |

The agents there relist more slowly than without edges. [slice-source](slice-source.md#a-storm-of-joins) has what was tried against that.

## Spreading the controllers

Twenty controllers on one cache fill its link. But they arrive at twenty edges in the same moment, so an edge's own count tells it nothing, and choosing at random puts
about nine of twenty on one of three caches. Asking each cache for its load first would send all twenty to the same one. So the request itself carries the load of the next best
cache, and a busier cache declines at once and says how busy it is. The cache decides, so simultaneous requests cannot overtake each other.

It counts reads and not bytes. Many idle watches weigh as much as many controllers.

## When the full cache dies

A clean end would tell a client inside its initial state that it has everything. A reset of its HTTP/2 stream makes client-go list again. The edge cannot add a bookmark,
since it does not read the compressed bytes. So it resets the client's connection, which is what the client would have seen without the edge, and the client resumes.
Its other watches on that connection resume too. For the same reason a stopping edge cannot end such a watch, and cuts it off after 5 s.

# A yardstick that can show a gain

**Result.** Both benchmarks can pin each sort of process to its own cores, `cost` reports the time until fresh by itself, and `scripts/profile` prints a restart's timeline
and where its processor time went. Its first use showed that **a resume of real nodes is bound by the balancer's search for free ports, before the caches are busy at all.**

## The problem

On one machine a resume is bound by the processor time of all processes together. Our own HTTP/2 server could have gained only 4% of it, and nothing showed that beforehand.
`cost` also ran until every cache was ready, so over 40% of it fell after the fleet was fresh.

## Choices

| Choice | Why |
| --- | --- |
| A pinned server is restarted | It sizes its threads by the cores that it starts on. HAProxy does too, so `scripts/compare` pins it from its start |
| Lists of cores, passed to `taskset` | The same words work in Rust, Go and the shell. Counts of cores would need one allocator for all three |
| Samples without call stacks | The release build has no frame pointers. So memcpy and the allocator count by themselves, and kinds of work are matched by a function's name |
| A process's sort comes from its command line | One script then serves both benchmarks, and the servers of any release |

The simulator's hello had Go's two keys, but offered only those two key exchanges. It now offers all seven in Go's order, with AES-128 first, and has 1,459 bytes to Go's 1,501. The rest is extensions that rustls does not send.

`compat/bench` asks its workers once a second, so its own "CPU until fresh" runs on for a second or more. With 100 nodes it gave 3.0 core-seconds where the profile gave 1.6. Trust the profile.

## The first profiles

The servers are those of 3f3ded34, and the simulator that of 32243170, under `perf`. There were three runs of each, in turn, on 32 cores (AMD EPYC, virtual) that ran nothing else.
The caches had 12 cores and the stores 4. A breakdown is of one run.

| `nodes` with TLS and gzip; the clients on 16 cores | Median (range) |
| --- | --- |
| Resume: whole nodes' p99, s | 1.78 (1.72 to 1.89) |
| The caches' core-seconds until fresh; until ready | 20.3 (18.2 to 20.3); 42 (40 to 45) |
| Relist: whole nodes' p99, s | 9.8 (8.4 to 11.8) |
| No fault: the caches' cores | 5.8 (5.6 to 6.3) |

Until the fleet is fresh, the caches use 8 to 11 of their 12 cores, and the clients after the first 0.7 s under half of theirs. So this does measure the caches. The profile is flat: elliptic curves 16%, the kernel's network 10%,
scheduling 7%, the allocator 6%. After that the stores fill their four cores with the copies, for 2.5 to 3 s.

| `real-nodes --scale 0.5` behind 19 HAProxies on 4 cores; the clients on 12 | Median (range) |
| --- | --- |
| Resume: whole nodes' p99, s | 44 (43 to 66) |
| Core-seconds until fresh: balancers; caches | 176 (159 to 234); 215 (176 to 233) |
| Relist: whole nodes' p99, s | 24 (24 to 49) |

For the first 31 s of one run the balancers used all of their four cores, while the caches used about 2.5 of their 12 and 215,000 dials failed. In another, **64% of the balancers' time was in `__inet_check_established` and `__inet_hash_connect`,**
where the kernel looks for a source port. All the HAProxies dial from one address, as a single one would. Linux has 28,232 ports for each cache, and searches half of them before it tries the other half.
4,000 nodes make 88,000 dials to three caches. So the search is long, and then fails.

This is four times slower than the 11 s without pins, where the search can take all 32 cores. Nothing was changed for it yet. Whatever keeps spare dials away from the caches has to do so before the balancer connects, or the
balancer needs more source addresses. A cache that parks spare dials would hold those ports longer. To measure the caches alone meanwhile, give the balancers more cores.

# Health checks that do not slow a restart

Two needs pulled `deploy/haproxy.cfg` apart. A starting cache holds requests but is not ready, so checks on `/readyz` added half a
second to a restart of all caches and left one empty ([first seen here](simulator-cost.md#spreading-clients)). But without
checks, a balancer that counts connections returns watchers to the cache that has just [sent them away](moving-watchers.md).

Both were tried with HAProxy 2.6 on loopback, in front of three caches, with TLS:

- **Restart:** `tidemark bench tidewater --scale 0.1 --cluster FILE`, with the balancer as every cache's address in the file.
  Five rounds, alternating, with 1 s before the kill and every answer checked. The machine was busy (load 48 to 159 on 32 cores), which the worse runs show.
- **Overtaken:** 150 watchers that resume at once, 50 on each cache. One cache loses its link to the store for three writes
  and a compaction. Three runs where three figures are given.

| Configuration | Restart: agents' p99, s | Emptiest cache, of 273 | Overtaken: told "too old" | The last caught up after, s |
| --- | --- | --- | --- | --- |
| No checks | 0.84, 0.38, 0.40, 0.25, 0.27 | 273 | **28, 29, 24** | |
| As it was: checks each second, down after two, up after one | 1.03, 0.63, 0.77, 0.72, 0.78 | **0 to 9** | 0, 0, 0 | 3.2, 3.1, 2.0 |
| Checks each 250 ms, up after four; the same caches as unchecked `backup` servers, with `allbackups` | 0.75, 0.66, 0.54, 0.70, 0.68 | 273 | 0 | 1.3 |
| Checks each 250 ms, up after one; a second, unchecked backend while none is up | 0.50, 0.38, 0.72, 0.26, 0.28 | 272 | 0 | 1.1 |
| **The same, up after four** | 0.73, 0.26, 0.26, 0.26, 0.30 | 273 | 0, 0, 0 | 1.3, 1.1, 1.3 |

Backup servers were the obvious answer, and they spread the fleet but saved little time. Probably HAProxy waits a second before
it retries a refused connection when a backend has no active server; we did not trace it. A second backend has three.

Waiting for four checks is by reasoning: the last two rows do not differ beyond the noise. At this size the caches probably fill
within one check of each other. At full size they may not, and the first one up would get every client that is still returning.

The last controller was too noisy to rank: 0.7 to 2.2 s with the chosen file, 0.6 to 1.5 s with no checks, 1.0 to 1.7 s as it was.
With client-go's backoff, the agents' p99 was 2.7 s in all three runs of the chosen file and of no checks, and 3.7, 2.5 and
2.5 s as it was; all spread evenly.

Not tried: counting a filling cache as up. One that cannot reach the store would then stay the emptiest, and get every new client.
Not measured: full size, and separate machines. There the unchecked backend has a cost: a dead machine does not refuse, so a
client that is sent to one waits 2 s.

# A balancer that does not slow a restart

[Spare dials](spare-dials.md#the-balancers-file) has since made one backend of the two described here.

`deploy/haproxy.cfg` holds connections while no cache listens, sends the dials of one node to one cache, and has no limit of its own on
connections. With 2,000 dials in an outage, the file of `c3b6403` closed all of them. Its successor closed 9 to 22, and sent the rest on when a cache listened. [A later fix](bugs/balancer_closes_first_dials.md) holds those too.

**Holding alone does not make a restart of real nodes shorter.** Every held dial becomes a handshake: 22 for each node, where the old file's closed connections
left 8. It pays only with a cache that makes each node's first handshake before anybody's second.

## Holding connections

A real kubelet dials once for each watch. When a balancer closes such a connection, client-go dials again a second later, so every node made 15 dials a
second, in step, for as long as the outage lasted. `maxconn 9000` also turned away nearly half of 8,000 nodes' 16,000 connections.

HAProxy queues a connection only for a server that is up and full. So the file has a server, `outage`, that takes one connection and is up only while no cache listens. When it goes
down, HAProxy deals its queue out to the caches by a hash of the source, every source's first dial first.

The trial had 200 sources with 10 dials each, and three mock caches that were away for 4 to 5 s. It used HAProxy 2.6 on a fast machine with a load of 120 to 180 on 32 cores, so only the counts
are worth reading.

| File | Dials closed in the outage | Sources split over caches: in the outage; with no fault | HAProxy's processor time while waiting, on two threads |
| --- | --- | --- | --- |
| `c3b6403` | 2,000 | ; 200 | |
| The same, retrying each cache every 250 ms | 592 to 1,000 | 100 to 141; 200 | 21% of a core, for 1,000 connections |
| **A queue** | 9 to 22 | 0 to 1; 3 to 9 | 2.5%, for 1,980 |

Retrying is simpler, but costs in proportion to the fleet: 8,000 real nodes would make 700,000 futile dials a second. Its closed dials are those that came before the health check
had noticed. The new file marks a cache down after ten failed connections in a row, and those few were the ones that it still closed. With caches that started 150 ms apart, the queue
was shared out as when they started together (740, 643 and 608 dials), because a client tries its own cache twice before another.

`real-nodes --scale 0.04` on the servers of `c3b6403`, one run of each file side by side at a load of about 300:

| | Old file | New file, before it ordered its queue |
| --- | --- | --- |
| Handshakes for each node in a resume | 8.1 | 22.0 |
| The caches' core-seconds for it | 7.0 | 11.5 |
| Whole nodes' p99: resume; relist, s | 4.3; 15.5 | 6.0; 12.8 |

What we got wrong: a stick table alone does not keep dials together, because HAProxy stores an entry only once the first connection is made. A source's further dials now wait 10 ms for that.
And with no `timeout check`, a busy HAProxy timed out its own check of `outage`, and emptied the queue too early.

Not measured: full size, a quiet machine, and separate machines. The file does not yet follow the caches' load, or send the proxy protocol.

## Health checks

This part is about the file of 0.3.0. Its two backends remain.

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
client that is sent to one waited 2 s, and now waits about one.

# The barrier

A consistent read must see every write acknowledged before it arrived. The cache asks the store for its revision
(a *probe*: a linearizable read of one key), and answers once it has applied that revision.

## A read never joins a probe in flight

A probe leaves, and the store answers it with revision 7. Write 8 is acknowledged, and its writer sends a read, which
reaches the cache while the answer 7 is still on its way. Joining that probe would serve 7 as fresh. So a read waits
for the *next* probe. One is in flight at a time, and all reads that arrive meanwhile share the following one. A read
thus waits between one and two round trips, and the store sees at most one probe per round trip from a cache, at 500
reads a second or 90,000. The simulation plants this very bug (`crates/sim/sabotage`) and catches it.

## Hedged probes

With one probe in flight, a frozen member would hold up every read. A probe that is slow is therefore also sent to the
next member, then the next, and the first answer wins. Each copy leaves after the reads that wait for it arrived, so any
answer is good. With the leader frozen at peak (`failover`, one run) the slowest read took 1.14 s, beside a gap of
0.79 s in writes.

## Eras

Revisions compare only within one history. A probe's answer starts a new *era* when the store's identity differs, or
when it is below a revision known before the probe was sent: a lagging member cannot answer a linearizable read, so that
is a restore. A new era drops the answers held, and nothing is released until the cache has filled again.

## Progress after the probe, or together with it

If the store's revision moved outside the cached range, no event carries the cache there, and it has to ask for progress.
Commit `f3f1b38` has both orders. `reads` with 10,000 pods, 3,000 writes a second and lists of a quiet collection; 32
cores, loopback, three alternating runs each, median (range):

| Writes are | Progress is asked | p50 at 500 reads/s, ms | p99, ms | Flat out, thousand reads/s |
| --- | --- | --- | --- | --- |
| outside the range | **after the probe, if behind** | 1.53 (1.50–1.68) | 2.64 (2.63–2.88) | 93 (91–94) |
| | with every probe | 1.51 (1.44–1.64) | 2.72 (2.58–3.07) | 95 (94–98) |
| inside the range | **after the probe, if behind** | 1.35 (1.33–1.42) | 2.59 (2.52–2.86) | 93 (89–93) |
| | with every probe | 1.42 (1.39–1.52) | 2.78 (2.77–3.10) | 91 (81–93) |

Overlapping was expected to save a round trip. It saved nothing that shows: the whole extra step costs under 0.2 ms
here. A likely reason is that a progress request sent with the probe is answered at once, before the probe has been to a
quorum, so under steady writes it often names too old a revision and a second one is needed anyway. The usual cache
covers the whole prefix, where overlapping only adds a message. The simpler order stays.

**Not measured:** links with delay, where the second step costs a whole round trip (the benchmark machine's kernel has no
`netem`). **Not built:** both answers in one round trip, by a linearizable progress request on the watch stream. It would
need a negotiated extension, would queue behind events, and could not be hedged to another member.

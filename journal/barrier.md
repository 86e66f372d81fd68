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

## Reaching the probe's revision

If the store's revision moved outside the cached range, no event carries the cache there. We built three ways.

1. **Probe, then ask for progress** if behind. Two round trips. It is all that etcd offers.
2. **Ask with every probe** (`f3f1b38`). On loopback it gained nothing: p50 1.51 ms (1.44–1.64) against 1.53 (1.50–1.68).
   Probably the request is answered before the probe has been to a quorum, so it names too old a revision and a second
   is needed anyway. It was not measured with delay.
3. **Both in one answer** (`f0d8ec6`). The probe names the range, and its answer says since when the range has not
   changed. A cache that has reached that revision steps to the store's at once.

Lists of a quiet collection beside 3,000 writes a second, three caches, every answer checked. Three alternating runs of
3 s at 500 reads a second and 1 s with 128 readers flat out; median (range). One binary, with a switch that forced the
plain probe. The links are between virtual machines (8 cores a member, 4 a cache). Loopback was a 32-core machine at a
load of 50 to 90, so trust only its medians.

| Cache to store | Writes are | Way | p50, ms | p99, ms | Thousand reads/s |
| --- | --- | --- | --- | --- | --- |
| Loopback | outside the range | 1 | 1.05 (1.00–1.35) | 4.3 (4.0–4.7) | 44 (44–45) |
| | | **3** | 0.80 (0.65–0.84) | 2.4 (2.0–3.2) | 46 (44–67) |
| | inside | 1 | 0.86 (0.84–0.92) | 4.6 (2.9–5.2) | 45 (42–50) |
| | | **3** | 0.86 (0.77–0.90) | 4.1 (3.0–5.5) | 41 (38–51) |
| 1 ms round trip | outside | 1 | 4.4 (4.1–4.4) | 10.2 (9.9–123) | 18.4 (16.2–19.2) |
| | | **3** | 3.2 (3.1–3.2) | 7.9 (7.8–28) | 24.5 (23.8–25.1) |
| 5 ms round trip | outside | 1 | 13.8 (13.6–14.8) | 19.8 (19.7–20.9) | 6.5 (6.3–6.7) |
| | | **3** | 9.0 (8.8–9.1) | 14.7 (14.5–15.0) | 9.4 (9.4–9.6) |
| | inside | 1 | 9.7 (9.7–10.0) | 16.0 (15.2–16.8) | 9.0 (8.9–9.4) |
| | | **3** | 9.6 (8.9–9.8) | 16.3 (15.4–17.3) | 9.1 (9.0–9.4) |

**We chose the third,** and fall back to the first when upstream answers `Unimplemented`. It saves exactly one round trip
when writes fall outside the range, and costs nothing when they do not. We had guessed that one round trip needed a
linearizable request on the watch stream, which would queue behind events and could not be hedged. It needs neither.

Why the step is safe:

- **Deletions.** The highest revision among a range's keys would miss them. The member searches its events instead,
  newest first. The simulation plants the other version, and 164 of 300 seeds catch it.
- **Compaction.** A member vouches for nothing before its window, nor for more than 2,048 events. It then names a later
  revision, which is still true, and the cache gets there by progress.
- **Chains.** A cache answers from its own window, after its own barrier, and passes on a range that it does not hold.
- **Eras.** The span travels with its era, and moves only a state of that era.

The feed still asks for progress, though no read waits for it. That keeps its own resume point ahead of compaction, and
shows a dead member before an event is due.

## A connection for probes alone

Probes shared their connection with the calls that a cache passes on. On two busy cores, one client's 2,560 reads of a
mebibyte delayed them until other clients' reads timed out. Our first answer, `e86b459`, let the test ask again, which the
[independent check](earlier-checks.md#changed-fault-tests) found weaker. `e6f41db` gives the passed-on calls a connection of
their own, at one more for each member in use, and restores the test. It then passed 16 runs of 16 on two cores.

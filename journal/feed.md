# The feed

## Heavy writing

At 15,000 writes a second of 5 KB, events took 625 ms (p99) between machines and 25 ms on loopback. Three feeds are
225 MB/s, as much as one link carries. A profile of a cache at 30,000 showed no hot spot: searching and copying trees,
JSON and freeing each took 10 to 15%, nearly all on one task. `f0d8ec6` changes both:

- **zstd** for responses of 32 KiB or more, by gRPC's own negotiation. Batches grow with the load and with any backlog, so
  a light feed pays nothing. Each cache's batches are cut differently, so they are not shared; the members' CPU did not
  rise measurably.
- **Two tasks:** one receives and decodes while the other applies.

Three members (8 cores), three caches (4 cores), 1,000 agents, on virtual machines. Three alternating runs of 6 s with
switches in one binary; median (range):

| Writes/s | Feed | Delivery p50, ms | p99, ms | Write p99, ms | Sent, MB |
| --- | --- | --- | --- | --- | --- |
| 15,000 | As it was | 9.1 (8.2–9.3) | 250 (164–308) | 9.5 (9.1–11) | 1,389 |
| | Two tasks | 7.2 (5.6–10) | 253 (47–458) | 14 (9.6–36) | 1,389 |
| | **Both** | 5.0 (4.8–5.2) | 59 (13–69) | 53 (11–63) | 611 |
| 28,000 | As it was, or two tasks | No run ended in its 15 s | | | |
| | **Both** | 7.9 (7.9–8.7) | 83 (54–122) | 72 (39–93) | 642 |
| 28,000, later servers | zstd | 5.8 (5.7–6.0) | 26 (17–125) | 15 (10–20) | 645 |
| | **Both** | 5.8 (5.4–6.4) | 48 (21–89) | 13 (11–78) | 621 |

With both, the tail of delivery is mostly that of the writes. We do not know why writes had a longer tail in the
compressed runs at 15,000. In a trial before these, the old feed had 20 ms and the new one 57. One of the last three runs
was reported as invalid, with no promise broken; its details were not kept.

The second task shows only where the processor is the limit. On a busy 32-core machine, a cache frozen for 4 s at 15,000
writes a second caught up in 0.66 s (0.63–0.91) as it was, 1.19 s (0.67–1.61) with zstd, and 0.57 s (0.56–0.65) with both.

**Not solved: following a bulk load.** After 500 MB loaded in 1 s, agents were fresh 0.5 to 0.8 s later with any of the
three. One task applies about 100,000 events a second. A refill is faster, so start caches after such a load.

## A frozen leader

In `failover`, delivery p99 was 3.8 s although writes were back within a second. A revision cannot commit before the write
of any lower revision was sent. By that bound, every event that seemed seconds late came from a write that had timed out
at the frozen member and committed after the thaw. `event_lag` is the delay from that bound.

But the trace also showed committed events 370 ms late, while the feed waited 0.3 s for the frozen member. It now waits
50 ms once another member has answered a probe first (`c9c13ff`). The largest `event_lag` of three alternating runs at a
tenth of the size was 339, 1,074 and 1,172 ms before, and 14, 839 and 885 ms after. The bound is loose for the first
writes after an election, so we take the four large figures to include the gap in writes, which was 0.8 s.

# A host that loses its processors paced its link down to nothing

Status: fixed.

**Found by** tracing the last tenth of 20,000 nodes in [a storm at full size](../replaying-side-by-side.md#at-full-size). All were at one cache, whose host held back half of its cores.

**How it showed.** That cache had the past after 11 s. But it sent 3 MB/s until 26 s, and then 125. `tidemark_cache_delay_seconds{cause="link"}` reached 233 s, and its nodes were fresh 12 s after the others. No answer was wrong.

**Cause.** Such a host's writes are acknowledged late at any rate, and `crates/net/src/scheduler/link.rs` took each stall for a queue of its own making. A starting cache has little to send, so the first cut went to the lowest rate.
Climbing from there takes some 70 steps without a cut, and the next stall came sooner. The test of a stalling host had missed it, since that host had first proven a high rate, and stalled at a fixed period.

**Fix.** A queue that forms while the rate is at its floor, and then goes again, is not ours. After two of those the floor doubles. It halves every 4 s, and every 0.2 s under a queue that lasts.

| A model of 200 MB/s that stalls half the time; five seeds | Share of the link used before | After |
| --- | --- | --- |
| Stalls of 20 ms on average | 0.53 to 0.80 | 0.38 to 0.84 |
| 40 ms | 0.07 to 0.73 | 0.62 to 0.82 |
| 80 ms | 0.15 to 0.56 | 0.35 to 1 |

It costs longer queues where a stalling host also has a link of only 10 MB/s: in one of 25 runs the longest rose from 0.2 s to 2. Links that do not stall are paced as before.

**Test.** `a_host_that_stands_still_at_random_from_its_start_does_not_stay_at_the_lowest_rate`.

# A burst of pods with 31 labels stops all consistent reads

Status: open.

After a burst of 100,000 new pods with about 30 labels each, a cache can refuse consistent reads for 5 s, and for longer if it has few cores.

**Found by** a model tester of scale and overload.

**How it showed.** After 100,000 such pods, reads were refused for 10 to 12 s. With 33 labels, which share one posting, it was 0.6 s.

**Cause.** One task inserted each of the 3.1 million postings.

**Fix.** In part. The postings of a batch of events are now made when it is published, and a large batch's on all cores, each shard by itself.

**Test.** `a_burst_leaves_its_postings_to_the_publication_which_makes_them_all` in `crates/mirror/src/index.rs` checks the result. Only the script measures the stall.

**Cost.** The work is the same, so a cache with few cores gains little.

**Tried and failed.** That change cut the stall from 12.5 s (one run) to 4.1 to 5.3 s (three), with release builds on 32 overloaded cores. Reads are refused after 3 s, so the script still fails. It was not run on an idle machine.

# A burst of pods with 31 labels stops all consistent reads

Status: open.

After a burst of 100,000 new pods with about 30 labels each, a cache that has no idle cores can refuse consistent reads for 10 s or more.

**Found by** a model tester of scale and overload.

**How it showed.** After 100,000 such pods, reads were refused for 10 to 12 s. With 33 labels, which share one posting, it was 0.6 s.

**Cause.** One task inserted each of the 3.1 million postings.

**Fix.** In part. The postings of a batch of events are now made when it is published, and a large batch's on all cores, each shard by itself.

**Test.** `a_burst_leaves_its_postings_to_the_publication_which_makes_them_all` in `crates/mirror/src/index.rs` checks the result. Only the script measures the stall.

**Cost.** The work is the same, so a cache with few cores gains little.

**Tried and failed.** With that change the script still failed, with refusals for 19 s, on a development build and a machine with several times more work than cores. It was not measured on a release build.

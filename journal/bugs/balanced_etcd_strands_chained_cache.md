# Behind a balancer over etcd, a chained cache served no resume

Status: fixed. It was never released.

**Found by** a model reviewer, by reading.

**How it showed.** One cache reached etcd's members through a balancer, and a second followed the first. The second was ready, but said for good that it had yet to check whether etcd was restored.
So it told every resume and every later page to try again.

**Cause.** A [reading](../restores-of-etcd.md) needs the note and `Status` from one member. The first cache passed the read of the note over its probes' connection, and `Status` over the one that clients share.
The balancer had led those to different members.

**Fix.** A cache passes `Status` over the probes' connection too.

**Test.** `a_chained_cache_resumes_although_calls_reach_another_etcd_than_the_probes` in `crates/tidemark/tests/cluster/balancers.rs` failed without the fix. There is no script.

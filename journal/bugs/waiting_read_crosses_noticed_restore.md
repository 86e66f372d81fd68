# Waiting read crosses noticed restore

Status: fixed.

**Found by** a model tester of the etcd API.

**How it showed.** A forwarded read at a revision that waits while etcd is frozen is delivered to the restored etcd, by the very cache that has just found revisions reused, so the second page of a list comes from another history than the first. It takes a rare coincidence (a restore without the bump that takes etcd's address within the 10 s for which a forwarded call is retried, such as a failover to a standby).

**Cause,** with the lines of e512f444. The verdict is checked once, before the call is queued and sent (crates/etcd/src/kv/read.rs:49, kv/range_stream.rs:53, kv/write.rs:114). `deliver` (crates/etcd/src/pass_on.rs:215) then retries for 10 s, and takes whichever server the cache trusts by then, in a later era too. `EtcdGuard` is made anew for each attempt.

**The same mistake elsewhere.** RangeStream and Txn with a past read; reads from before the window (`upstream_for_read`), by reading.

**Fix.** A call that names a revision is marked, and each attempt to deliver it needs a good verdict on the server that it goes to. A connection that is still being dialled fails if the connection for probes has been replaced meanwhile.

**Test.** `etcd_api::late_calls::a_read_at_a_revision_that_waits_for_etcd_does_not_reach_a_restored_one`. The script is `bugs/scripts/waiting_read_crosses_noticed_restore.py`.

**Cost.** Such a read fails with `Unavailable` after up to 10 s, and is told "too old" when it is repeated.

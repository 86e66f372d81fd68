# Forwarded read calls served revision future

Status: fixed.

**Found by** a model tester of limits and rights.

**How it showed.** A cache sends a watch event at revision R. A serializable Range at R, of a key outside the prefix, then gets "required revision is a future revision" from the same cache: about 10 of 10,000 reads, on the store and on etcd. With no fault it was 0 of 49,000. It takes an ordinary fault (a member pauses for 0.2 s).

**Cause,** with the lines of e512f444. crates/etcd/src/kv/read.rs:114 asks again only if `must_include` is set, which takes a write that this cache has acknowledged. After a pause, the feed and forwarded calls use different members. Line 145 does the same for a Txn.

**Fix.** A serializable read that upstream calls future is always asked again as a linearizable one. In front of etcd, a RangeStream at a revision and a read from before the window are linearizable from the start.

**Test.** `etcd_api::late_calls::a_member_that_lags_does_not_make_a_revision_a_future_one`. The script is `bugs/scripts/forwarded_read_calls_served_revision_future.py`.

**Cost.** A revision that really is a future one takes a second call.

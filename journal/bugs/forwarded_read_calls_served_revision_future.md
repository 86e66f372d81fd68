# Forwarded read calls served revision future

Status: open.

**Found by** a model tester of limits and rights.

**How it showed.** A cache sends a watch event at revision R. A serializable Range at R, of a key outside the prefix, then gets "required revision is a future revision" from the same cache: about 10 of 10,000 reads, on the store and on etcd. With no fault it was 0 of 49,000. It takes an ordinary fault (a member pauses for 0.2 s).

**Cause,** with the lines of e512f444. crates/etcd/src/kv/read.rs:114 asks again only if `must_include` is set, which takes a write that this cache has acknowledged. After a pause, the feed and forwarded calls use different members. Line 145 does the same for a Txn.

**Fix.** None has been tried.

**Test.** `bugs/scripts/forwarded_read_calls_served_revision_future.py`, which is expected to fail.

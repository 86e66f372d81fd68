# A paused follower stops a busy client's updates for over 10 s, although its cache has moved to another member

Status: fixed.

**Found by** a model tester of the store's locks, leases and watches.

**How it showed.** One client sent 3,000 updates a second through a cache, each a Txn with a get in its failure branch, as Kubernetes' have. The follower that the cache used was paused. Two seconds later a put
of that client took 0.03 s, but a new update took about 10 s. It showed in 4 of 4 runs, and not when the load was of plain puts.

[The manual](../../docs/guarantees.md#the-five-promises) says that a cache which finds its member silent follows another.

**Cause.** `crates/etcd/src/kv/write.rs:118` to 122. A write that may return values holds one of its client's 128 seats until it is answered. The cache needs up to 250 ms to leave the member, and the writes
of that time take all the seats. They keep them until the connection's pings fail after 11 s, or their own deadlines pass. By reading, the same holds for writes over HTTP, with 128 seats for a client and 512
for all nodes (`crates/cache/src/http/write/mod.rs:202`), and for a client's 16 forwarded ranges.

**Fix.** When the cache moves to another member, each call that waits for an answer gives up its seat (`crates/etcd/src/seat.rs`). It takes one again if its answer begins, so the seats still bound the answers in memory. Forwarded ranges do the same. A write over HTTP gives its seat up for good, as its memory is counted apart.

**Test.** `etcd_api::forwarded::writes_that_wait_at_a_member_which_the_cache_has_left_hold_up_no_others`. No test covers the seats of writes over HTTP. The script is `bugs/scripts/frozen_member_keeps_writers_seats.py`.

**Cost.** After each move, up to one more set of writes is under way.

**What failed.** Nothing.

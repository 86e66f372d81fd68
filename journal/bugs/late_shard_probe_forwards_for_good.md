# Late shard probe forwards for good

Status: fixed.

**Found by** a model tester of caches in front of kube-apiserver.

**How it showed.** The sharded watch is forwarded as if the gate were off, and stays at kube-apiserver for its whole timeout. It takes an ordinary fault (kube-apiserver takes over 1 s for a cache's first shardSelector probe), with the alpha gate ShardedListAndWatch on.

**Cause,** with the lines of e512f444. crates/gateway/src/kinds/sharding.rs:43 lets a failed probe keep the initial verdict `false`, and gateway/dispatch.rs:358-361 passes the read on with neither `until` nor `turn`, so `pass_on` waits on `pending()`.

**Fix.** Until a probe has been answered there is no verdict. Such a read is forwarded as a late one, so it takes a turn, and its watch returns.

**Test.** `a_watch_of_a_shard_returns_if_the_first_probe_for_shards_was_late` in `crates/gateway`, and `bugs/scripts/late_shard_probe_forwards_for_good.py`.

**Cost.** None.

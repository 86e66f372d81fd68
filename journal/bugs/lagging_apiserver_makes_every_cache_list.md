# While kube-apiserver's watch cache lags, every starting cache lists for itself

Status: open.

**Found by** a model tester of storms in miniature.

**How it showed.** The manual says that a starting cache takes a resource's objects from a peer. With a watch cache that was 8 s late, three new caches all listed, so kube-apiserver sent three copies. Their first lists took 23 to 44 s in place of 5.
For a custom resource, two new caches timed out at a running peer, and listed for themselves. [At full size](../last-check-of-0.8.0.md#what-failed), new caches refused lists of pods for 94 to 127 s, and that scenario has never passed.

**Cause.** A taker waits only 2 s and 0.1 ms for each object (`crates/cache/src/gateway/shown/peers/mod.rs`), which a first page that waits 3 s nearly uses up. A running giver first waits to be fresh (`give.rs`). Lists at a revision that the watch cache lacks get 504.

**Fix.** Not tried yet. Wait while the giver lives, give any state from after the taker's start, and list at a revision that the watch has shown.

**Test.** `bugs/scripts/lagging_apiserver_makes_every_cache_list.py`, which is expected to fail.

# While etcd is full, a resource that has returned from another etcd cannot be listed

Status: fixed.

**Found by** a model tester of caches in front of kube-apiserver.

**How it showed.** The manual says that a resource is forwarded if the cache cannot write its own keys. Every list of pod templates got 429 for the 40 s that were tried, while kube-apiserver listed them and the cache served other resources. It takes an operator's step (an override is removed) and a fault (etcd fills up before a cache next follows the resource). It showed in 2 of 2 runs, and not in the control. 0.6.0 does not have it: it came with ba13bc19.

**Cause.** The follower retries the write of the location note without end (`crates/cache/src/gateway/shown/follower.rs:153`), and the kind never becomes `unrecorded`.

**Fix.** The supplier writes the [floor](../floors.md), in the same step as the record of defaults. If the store refuses either, the resource is `unrecorded`.

**Test.** `a_kind_is_passed_on_while_the_store_will_not_note_its_return` in `crates/gateway`, and `bugs/scripts/full_etcd_holds_returned_kind.py`.

**Cost.** None.

# With only the API, a cache takes one change of a claim or a service for each round trip, and falls behind

Status: fixed.

**Found by** a model tester of clients and connectors.

**How it showed.** kube-apiserver was 50 ms away from the cache. A persistent volume claim and a config map were each changed 600 times in 7 s. The claim's watcher got its last change 28 s after the config map's, in 2 of 2 runs. None was lost. Meanwhile `/readyz` passed, and a consistent list of claims was forwarded. kube-apiserver served 611 lists of claims, where [the manual](../../docs/managed-kubernetes.md#what-comes-from-memory) names one list and one watch. With a lease in the claim's place, it served 3, and the watcher kept up. 0.6.0 has it too.

**Cause.** kube-apiserver does not complete services and claims in its events. So `relay` (`crates/gateway/src/kinds/reflector/feed.rs:162`) fetches each changed one with an exact list, and awaits that before it reads the next event. By reading, services have the same limit, and one fetch that gets 429 moves the watch, which costs a whole list.

**Fix.** The watch is read on while up to 16 changes are fetched. They are published in order.

**Cost.** None new. Each change still costs kube-apiserver a list of one name, and with a round trip of 50 ms a cache takes at most 320 a second.

**Test.** `TestManagedClusterListsBesideItsWatch` ("a changed service does not wait for the fetch of the one before"), which fails without the fix, and `bugs/scripts/busy_claims_fall_behind.py`.

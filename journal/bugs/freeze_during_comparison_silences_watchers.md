# With only the API, a kube-apiserver that freezes during a comparison leaves watchers without changes for 73 s, and then they get 410

Status: fixed.

**Found by** a model tester of caches with only the Kubernetes API.

**How it showed.** The manual says that informers resume after kube-apiservers freeze, and list again after 30 s without a watch. A cache lost its long watch's
connection, and the next one stopped after 1 MB, while all others worked. Its watcher got no change for 45 s, and in a longer run 410 after 73 s. `/readyz` gave
200 throughout. It showed in 3 of 3 runs, on 1.34 and 1.37. The changes came after 2 s without the freeze, and after 6 s on 0.6.0 with it.

**Cause.** The list of `crates/gateway/src/kinds/reflector/feed.rs:145` has only the 70 s of `crates/gateway/src/kinds/listing.rs:25`, and no limit on silence.
After that `PATIENCE` has passed, so no other connection is tried.

**Fix.** Lists have a connection of their own, and a comparison that is silent for 10 s is made again on another. See [the rule for
connections](../api-only.md#each-connection-stands-alone).

**Cost.** One more connection for each kind in use, with one empty watch every 10 s. While a list is frozen, watchers wait and consistent reads are forwarded.
The second attempt has 70 s for each page, so that a slow server is not refused for good. If that freezes too, watchers get 410.

**Test.** `TestManagedClusterListsBesideItsWatch` ("watchers do not wait for a frozen list"), which fails without the fix, and
`bugs/scripts/freeze_during_comparison_silences_watchers.py`.

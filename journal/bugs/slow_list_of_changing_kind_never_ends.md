# With only the API, a resource whose list takes 90 s is listed again and again if it changes once a second

Status: fixed.

**Found by** a model tester of caches with only the Kubernetes API.

**How it showed.** The manual says that a cache lists a resource and then serves it. One connection needed 90 s for 30,000 config maps, and one of them was
written every 0.8 s. The cache finished a list twice in 200 s, and dropped it a second later each time. No consistent list came from memory, a watch got 429,
and `/readyz` gave 200. It showed in 2 of 2 runs on 1.34, and not without the writes. 0.6.0 passes, since the limit is for each connection and it fetches pages
in parallel.

**Cause.** `crates/gateway/src/kinds/reflector/feed.rs:152` opens the watch only after the list. kube-apiserver then no longer remembers the list's revision,
since it keeps as little as 75 s of changes.

**Fix.** The long watch no longer waits for any list. Lists have a connection of their own. The first watch opens before the first list, and its changes wait in
memory. See [the rule for connections](../api-only.md#each-connection-stands-alone).

**Cost.** One more connection for each kind in use, with one empty watch every 10 s.

**Test.** `TestManagedClusterListsBesideItsWatch` ("the first watch does not wait for the list"), which fails without the fix, and
`bugs/scripts/slow_list_of_changing_kind_never_ends.py`.

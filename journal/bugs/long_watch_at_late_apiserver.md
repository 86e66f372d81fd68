# Long watch at late apiserver

Status: fixed.

**Found by** a model tester of caches with only the Kubernetes API.

**How it showed.** Long after every kube-apiserver has caught up, new consistent lists at the cache lack a field whose write was confirmed, until that object's next write. It takes an ordinary fault (one kube-apiserver hears of a CRD's change a few seconds late), while objects are written.

**Cause,** with the lines of e512f444. gateway/src/kinds/reflector/mod.rs:151 checks the schema through `release`, which is any process of that release (a pooled connection), while the long watch of line 148 is on another connection. The late process prunes the new field from its events. When it catches up and ends the watch, feed.rs:98-103 reopens at the position and lists nothing. (With etcd, that end leads to a new list.)

**The same mistake elsewhere.** `reopen` and `replay` (upstream.rs:84) check no schema at all.

**Fix.** The schema is checked on the very connection that then lists, watches or replays (`KindUpstream::connect`). A custom kind is also listed and compared whenever its watch has ended, as it does when a late process catches up. See [the rule for connections](../api-only.md#each-connection-stands-alone).

**Cost.** One OpenAPI document for each connection of a kind whose CRD has ever changed. A change that no schema shows, such as a new conversion, is found only by the comparison, which replays do not have.

**Test.** `TestManagedClusterTrustsNoConnectionForAnother` ("the first watch meets an old schema"), which fails on 0.6.0, and `bugs/scripts/long_watch_at_late_apiserver.py`.

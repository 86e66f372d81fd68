# Reopened watch at late apiserver

Status: fixed.

**Found by** a model tester of the connectors to Kubernetes.

**How it showed.** With only the API, the long watch is opened again at the late kube-apiserver, which prunes the new field. 20 s after all have caught up, consistent lists still lack a field whose write was confirmed. It takes two ordinary faults (one kube-apiserver hears of a CRD's change late, and another crashes meanwhile).

**Cause,** with the lines of e512f444. crates/gateway/src/kinds/reflector/feed.rs:80-104 (`reopen`) checks the release and the CRD's revision, but not the schema at that process. A fix of long_watch_at_late_apiserver in `try_to_begin` alone would not cover it.

**Fix.** The schema is checked on the very connection that then lists, watches or replays (`KindUpstream::connect`). A custom kind is also listed and compared whenever its watch has ended, as it does when a late process catches up. See [the rule for connections](../api-only.md#each-connection-stands-alone).

**Cost.** One OpenAPI document for each connection of a kind whose CRD has ever changed. A change that no schema shows, such as a new conversion, is found only by the comparison, which replays do not have.

**Test.** `TestManagedClusterTrustsNoConnectionForAnother` ("a reopened watch meets an old schema"), which fails on 0.6.0, and `bugs/scripts/reopened_watch_at_late_apiserver.py`.

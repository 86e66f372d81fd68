# Replay from late apiserver

Status: fixed.

**Found by** a model tester of the connectors to Kubernetes.

**How it showed.** With only the API, a resume is sent the object without the field that was written, although the same cache lists it with that field at that revision. It takes two ordinary faults (a kube-apiserver hears of a CRD's change late, and a cache restarts meanwhile).

**Cause,** with the lines of e512f444. crates/gateway/src/kinds/reflector/upstream.rs:77-105 (`replay`) takes any process of the release, and checks no schema.

**Fix.** The schema is checked on the very connection that then lists, watches or replays (`KindUpstream::connect`). A custom kind is also listed and compared whenever its watch has ended, as it does when a late process catches up. See [the rule for connections](../api-only.md#each-connection-stands-alone).

**Cost.** One OpenAPI document for each connection of a kind whose CRD has ever changed. A change that no schema shows, such as a new conversion, is found only by the comparison, which replays do not have.

**Test.** `TestManagedClusterTrustsNoConnectionForAnother` ("a replay meets an old schema"), which fails on 0.6.0, and `bugs/scripts/replay_from_late_apiserver.py`.

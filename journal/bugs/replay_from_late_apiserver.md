# Replay from late apiserver

Status: open.

**Found by** a model tester of the connectors to Kubernetes.

**How it showed.** With only the API, a resume is sent the object without the field that was written, although the same cache lists it with that field at that revision. It takes two ordinary faults (a kube-apiserver hears of a CRD's change late, and a cache restarts meanwhile).

**Cause,** with the lines of e512f444. crates/gateway/src/kinds/reflector/upstream.rs:77-105 (`replay`) takes any process of the release, and checks no schema.

**Fix.** None has been tried.

**Test.** `bugs/scripts/replay_from_late_apiserver.py`, which is expected to fail.

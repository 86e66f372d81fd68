# An update with no version replaced kinds for which Kubernetes demands one

Status: fixed.

**Found by** a model tester of the clients.

**How it showed.** A PUT with no `resourceVersion` replaced a runtime class, a disruption budget, a CSI driver, a CSI node and a webhook configuration. kube-apiserver answers 422.

**Cause.** Every built-in kind but `Lease` could be replaced unseen.

**Fix.** `crates/kube/src/write/strategy.rs` lists the kinds that can, from Kubernetes 1.37. A kind that is not on the list needs a version, so a new one is guarded by default.

**Test.** `an_update_needs_a_version_wherever_kubernetes_demands_one` in `crates/kube/tests/protocol/built_in_kinds.rs`, `TestEveryBuiltInKindIsSparedAsByKubeAPIServer`, and `bugs/scripts/blind_update_replaces_guarded_kind.py`.

**Cost.** A program that replaced those kinds unseen must read them first, as it must on kube-apiserver.

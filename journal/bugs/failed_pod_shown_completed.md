# A failed pod was shown as `Completed`

Status: fixed.

**Found by** a model tester of the wire formats.

**How it showed** `kubectl get pods` showed `Completed` for a pod whose first container had completed and whose second had failed.

**Cause** The cell followed Kubernetes 1.34.

**Fix** It follows 1.37, as does a node's kernel version, which now names the architecture.

**Test** `a_pod_with_a_failed_container_is_not_shown_as_completed` in `crates/kube/tests/protocol/tables.rs`.

**Cost** None that I know of.

**Tried and failed** Nothing.

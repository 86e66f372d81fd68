# `kubectl describe` panicked on a workload with no `replicas`

Status: fixed.

**Found by** a model tester of the clients.

**How it showed.** `kubectl describe` died of a nil pointer for a deployment or a stateful set with no `replicas`. `kubectl rollout status` refused a stateful set or a daemon set with no `updateStrategy`.

**Cause.** kube-apiserver always fills those in, and we did not.

**Fix.** A write stores `replicas: 1` for the four workloads, and `RollingUpdate` as the type of those two strategies, [with its settings](helm_panics_on_half_a_strategy.md). An object that 0.8.0 stored gets them with the next change of its spec.

**Test.** `a_workload_has_the_fields_that_kubectl_follows` in `crates/kube/tests/protocol/built_in_kinds.rs`, and `bugs/scripts/describe_panics_without_replicas.py`.

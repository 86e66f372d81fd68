# Helm panicked at a default update strategy that lacked its details

Status: fixed.

**Found by** a model tester of the fixes for writes, before their release.

**How it showed.** `helm install --wait=legacy` died of a nil pointer for a daemon set that named no `updateStrategy`.

**Cause.** [A new default](describe_panics_without_replicas.md) gave the type `RollingUpdate`, but not the `rollingUpdate` that always comes with it in Kubernetes.

**Fix.** A daemon set of that type gets `maxUnavailable: 1` and `maxSurge: 0`. A stateful set gets `partition: 0` where Kubernetes gives it.

**Test.** `a_rolling_update_comes_with_the_pointers_that_helm_follows` in `crates/kube/tests/protocol/built_in_kinds.rs`, and `bugs/scripts/helm_panics_on_half_a_strategy.py`.

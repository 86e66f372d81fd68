# `kubectl drain` reports success and leaves the node schedulable

Status: fixed.

**Found by** a model tester of 0.7.0.

**How it showed.** At a cache on its own, kubectl exited with 0, said `drained`, and deleted the pods. `spec.unschedulable` was not set.

**Cause.** kubectl cordons by a strategic merge patch, which the cache refuses for all kinds but events (`crates/kube/src/write/body.rs`). kubectl prints that error and goes on.

**Fix.** Built-in kinds take [strategic merge patches](../kubectl-writes.md).

**Test.** `bugs/scripts/drain_leaves_node_schedulable.py`, and `TestKubectlChangesBuiltInKinds` in compat/suite.

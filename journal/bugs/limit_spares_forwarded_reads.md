# An operator's limit does not hold for forwarded reads

Status: open.

**Found by** a model tester of 0.7.0.

**How it showed.** Under a limit of 0.1 requests a second, 50 of 50 lists in a row were served if they asked for a table, as `kubectl get` does. Lists in plain JSON were refused.

**Cause.** The rate is an annotation that only caches obey, and they apply it only to reads from memory. A table is forwarded, and kube-apiserver ignores the annotation.

**Test.** `bugs/scripts/limit_spares_forwarded_reads.py`, which is expected to fail.

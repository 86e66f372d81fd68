# An operator's limit does not hold for forwarded reads

Status: fixed.

**Found by** a model tester of 0.7.0.

**How it showed.** Under a limit of 0.1 requests a second, 50 of 50 lists in a row were served if they asked for a table, as `kubectl get` does. Lists in plain JSON were refused.

**Cause.** The rate is an annotation that only caches obey, and they apply it only to reads from memory. A table is forwarded, and kube-apiserver ignores the annotation.

**Fix.** A read that is forwarded takes its turn of the rate first. While any level has a rate, a token that the cache cannot verify costs a review for that.

**Test.** `TestGatewayFollowsTheFlowSchemaThatLimitPrints`, and `bugs/scripts/limit_spares_forwarded_reads.py`.

# A deleted CRD's watches ended cleanly without its deletions

Status: fixed.

**Found by** a model tester of the cache in front of Kubernetes.

**How it showed.** With kube-apiserver frozen or the cache paused, a watcher got 0 of 30 deletions and a clean end.

**Cause.** The deletions waited behind modifications that nobody could show any more. The cache waited 3 s, or not at all after a 404, and then ended the watches as if they were complete.

**Fix.** When a kind is no longer served, its history must reach the store's revision within 3 s, or its watches get 410. The history also gives up by itself once the store has no definition and a change has waited that long.

**Test.** `TestGatewayExpiresTheWatchOfADeletedKindWhoseLastChangesNobodyCanShow` in `compat/suite` failed on 0.4.0. The script is `bugs/scripts/deleted_kind_loses_deletions.py`.

**Cost.** Such a watcher gets an error and not the deletions. Sending those would skip the modifications before them.

**Tried and failed.** Nothing.

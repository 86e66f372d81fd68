# A cache that returns after an acceptance makes all caches refuse revisions again

Status: fixed.

**Found by** a model tester of [the witness](../witness.md), before its release.

**How it showed.** etcd was founded anew and accepted while one cache was down. That cache had seen an earlier acceptance, and condemned the new etcd when it came back.

**Cause.** The note counted the acceptances, and the count had gone back with etcd's disk.

**Fix.** `accept-restore` raises the number to the time of day. With a clock that has gone back, the operator has to accept twice, as before.

**Test.** `bugs/scripts/returning_cache_undoes_acceptance.py`.

# Any writer could change the note on restores and the record of defaults

Status: fixed.

**Found by** a model that read the code. The test below then showed it.

**How it showed.** A certificate with only the writer's role could put and delete `tidemark_etcd_history`, and the same code let `/registry/tidemark%defaults` and the records of 0.5.0 through.
Caches believe those keys. A note with one more acceptance is exactly what `tidemark accept-restore` writes, and a missing record of defaults lets a watch resume across a change of them.

**Cause.** Only the records of collections were guarded.

**Fix.** Writing or deleting any of Tidemark's own keys takes a cache's rights, at the store and through a cache, in every branch of a transaction and by a range too.
etcd's own port applies only etcd's rules. kube-apiserver's certificate has the same rights as a cache's, so it is trusted alike.

**Test.** `etcd_rights::only_a_cache_changes_the_records_that_caches_keep`.

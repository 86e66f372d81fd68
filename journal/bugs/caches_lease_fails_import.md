# A cache's own lease failed an import

Status: fixed.

**Found by** a model tester of the manual's procedures.

**How it showed.** With no writer, the import fails after its whole copy: "the lease ... was granted during the copy: stop every writer". The lease is the cache's own, for its `tidemark_load_` key. It takes operator's step (a cache in front of etcd gets its tenth client during the copy).

**Cause,** with the lines of e512f444. crates/tidemark/src/migrate/verify.rs:101 excuses the caches' own keys, but not their leases (crates/mirror/src/peers/keys.rs:77). By reading, a cache that starts in front of kube-apiserver does the same to an import or an export (crates/cache/src/gateway/defaults/holder.rs:83).

**Fix.** Leases are read with their keys. A new one is excused if it has keys, and caches keep them all.

**Test.** `a_new_lease_of_a_cache_fails_no_move`.

**Cost.** Larger answers about leases. A cache whose lease is granted just before the fence, and whose key then meets it, still fails that attempt.

**What failed.** Nothing.

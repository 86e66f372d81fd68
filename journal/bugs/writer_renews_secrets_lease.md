# A writer without the right to secrets could keep a secret from expiring

Status: fixed.

**Found by** a model that reviewed the rights.

**How it showed.** Such a writer renewed the lease of a key under `/registry/secrets/`, at a member and through caches.

**Cause.** Only a revocation looked at a lease's keys.

**Fix.** A renewal does too, in the state of the member that takes it. In front of etcd, the cache asks for the lease's keys first. A secret that is attached just then gains one TTL at most.

**Test.** `renewing_the_lease_of_a_secret_needs_the_right_to_secrets` in `crates/tidemark/tests/cluster/store/guarded_revokes.rs`.

**Cost.** In front of etcd, one more call for each renewal by a caller without that right. Members of 0.4.0 do not check.

**Tried and failed.** The same lead said that a writer can test guesses against a packing base. That is no way around a right: a base comes from a value in the same directory, which that caller could read while it existed, and never from a secret. The manual says what it discloses.

# An import brought back leases that had been revoked

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** Locks that were released during the import were held again in the store, for their whole TTL, and the import said "verified".

**Cause.** Any end of a lease was excused, and the lease stayed in the copy.

**Fix.** The copy notes how long each lease has left. One that ends sooner was revoked, which is a write, and fails the command by the key's name. One that expires is still excused, and [is ended in the copy](import_misses_revocation.md).

**Test.** `an_import_fails_unless_it_was_only_the_expiry_of_a_lease` in `crates/tidemark/tests/cluster/store/late_writes.rs`. The Go test of leases that end during an import used revocations, and now holds back the import's copy until they have expired.

**Cost.** A revocation during an import or an export fails it.

**Tried and failed.** Nothing.

# An import still brought back some revoked leases

Status: fixed.

**Found by** a model tester who attacked [the first fix](import_undoes_revocation.md).

**How it showed.** A lock that was released during the copy, or whose lease was shorter than the comparison, was held again in the store.

**Cause.** Such a revocation looks like an expiry, and an expired lease stayed in the copy.

**Fix.** Every lease that is excused is ended in the copy. An import checks the source's events once more before it writes, so that it knows them all.

**Test.** `an_import_fails_unless_it_was_only_the_expiry_of_a_lease` in `crates/tidemark/tests/cluster/store/late_writes.rs`. No test covers the export's side.

**Cost.** One more look at the source.

**Tried and failed.** A lease that ends while the import writes its snapshot, later than the time it had left when it was read, still starts afresh in the store. Ending it would mean writing the snapshot again, which never finishes while leases keep expiring. [A later fix](move_misses_later_write.md) stops leases from ending at the source by then.

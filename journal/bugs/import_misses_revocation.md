# An import still brought back some revoked leases

Status: fixed.

**Found by** a model tester who attacked [the first fix](import_undoes_revocation.md).

**How it showed.** A lock that was released during the copy, or whose lease was shorter than the comparison, was held again in the store.

**Cause.** Such a revocation looks like an expiry, and an expired lease stayed in the copy.

**Fix.** Every lease that is excused is ended in the copy. An import checks the source's events once more before it writes, so that it knows them all.

**Test.** `an_import_fails_unless_it_was_only_the_expiry_of_a_lease` in `crates/tidemark/tests/cluster/store/late_writes.rs`. `an_export_ends_a_lease_in_the_copy_that_has_ended_at_the_source` covers the export.

**Cost.** One more look at the source.

**Tried and failed.** Ending a lease that runs out while the import writes its snapshot. That would mean writing the snapshot again, which never finishes while leases keep expiring. Since [a later fix](move_misses_later_write.md), no lease ends at the source by then. Only a rehearsal with `--keep-source-writable` is left, whose copy is not meant for use and may lack the source's last changes.

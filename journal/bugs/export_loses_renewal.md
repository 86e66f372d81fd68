# An exported lease ended before its last confirmed renewal allowed

Status: fixed.

**Found by** a model tester of the manual's procedures.

**How it showed.** The export says "verified". A lease of 12 s then ends at etcd, with its key, 6.2 to 6.5 s after the store confirmed its renewal. It is early by as long as the export took. It takes operator's step, with a forgotten client that renews a lease.

**Cause,** with the lines of e512f444. crates/tidemark/src/migrate/export.rs:54 grants the leases before the copy, and nothing renews them. verify.rs:97 (`check_leases`) compares only ids. A renewal is noticed only if the lease runs out during the copy.

**Fix.** Behind the fence, when the store takes no more renewals, the export renews every lease at etcd. One that has ended there must have ended in the store too, or the export fails. An import needs no such step, since a store gives every lease its whole time when it starts.

**Test.** `an_exported_lease_lasts_from_its_last_renewal`.

**Cost.** One call for each lease. A lease that nobody renews lasts longer by the time of the copy.

**What failed.** Nothing.

# Export loses renewal

Status: open.

**Found by** a model tester of the manual's procedures.

**How it showed.** The export says "verified". A lease of 12 s then ends at etcd, with its key, 6.2 to 6.5 s after the store confirmed its renewal. It is early by as long as the export took. It takes operator's step, with a forgotten client that renews a lease.

**Cause,** with the lines of e512f444. crates/tidemark/src/migrate/export.rs:54 grants the leases before the copy, and nothing renews them. verify.rs:97 (`check_leases`) compares only ids. A renewal is noticed only if the lease runs out during the copy.

**Fix.** None has been tried.

**Test.** `bugs/scripts/export_loses_renewal.py`, which is expected to fail.

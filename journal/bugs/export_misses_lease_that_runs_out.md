# An export missed a lease that ran out in the copy during the comparison

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** A client went on renewing a lease of 6 s in the store. The lease ran out in etcd during the comparison. The export said "verified", and etcd lacked the key.

**Cause.** The copy was read back at a revision from before the comparison, and only the source's later events were checked.

**Fix.** The copy's later events pass the same check: each must be the end of a lease that has expired at the source too.

**Test.** `an_export_fails_if_a_lease_ends_in_the_copy_during_the_comparison` in `crates/tidemark/tests/cluster/store/late_writes.rs`.

**Cost.** One more look at the etcd.

**Tried and failed.** Nothing.

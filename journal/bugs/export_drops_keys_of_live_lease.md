# An export dropped the keys of a lease that was still alive

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** A forgotten client kept renewing a lease of 3 s. It ran out in etcd during the copy, and the export said "verified" without its keys.

**Cause.** A key was excused if its lease had ended in the copy, whatever the source said.

**Fix.** One rule holds for both commands: a key may be on one side only if its lease has expired at the source. The check waits up to 3 s for that, since the two countdowns differ a little.

**Test.** `an_export_fails_if_a_lease_ends_only_in_the_copy` in `crates/tidemark/tests/cluster/store/late_writes.rs`.

**Cost.** An export fails while a client renews a lease that is shorter than the copy.

**Tried and failed.** Nothing.

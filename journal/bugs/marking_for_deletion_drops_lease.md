# Marking for deletion drops lease

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** `tidemark delete` of an object with finalizers takes its key off its lease, so it never expires. DELETE over HTTP keeps the lease. It takes plain use.

**Cause,** with the lines of e512f444. crates/tidemark/src/objects.rs:167-171 puts without `ignore_lease`.

**Fix.** `put` and `delete` keep an object's lease, as a write over HTTP does. `put --force` is etcd's put, and drops it.

**Test.** `an_object_keeps_its_lease_and_a_put_that_deletes_it_says_so` in `crates/tidemark/tests/cluster/own_platform/writes/commands.rs`, and `bugs/scripts/marking_for_deletion_drops_lease.py`.

**Cost.** None.

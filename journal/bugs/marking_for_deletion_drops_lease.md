# Marking for deletion drops lease

Status: open.

**Found by** a model tester of the operator's tools.

**How it showed.** `tidemark delete` of an object with finalizers takes its key off its lease, so it never expires. DELETE over HTTP keeps the lease. It takes plain use.

**Cause,** with the lines of e512f444. crates/tidemark/src/objects.rs:167-171 puts without `ignore_lease`.

**Fix.** None has been tried.

**Test.** `bugs/scripts/marking_for_deletion_drops_lease.py`, which is expected to fail.

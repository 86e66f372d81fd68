# New schema holds finalizer

Status: open.

**Found by** a model tester of writes over HTTP.

**How it showed.** The finalizer of an older object cannot be removed (422 `spec.queue: Required value`), so the object is never deleted. It takes an operator's documented step (a CRD's next release, with a required field and a default).

**Cause,** with the lines of e512f444. crates/kube/src/write/stored.rs:16: `load` neither prunes nor defaults the stored object, so the server's own default counts as the client's change in `find_unchanged` (crates/kube/src/schema/violations.rs:76).

**The same mistake elsewhere.** A label patch raises `generation` after a new default (seen; the peer does not). dropped_field_blocks_apply has the same root.

**Fix.** None has been tried.

**Test.** `bugs/scripts/new_schema_holds_finalizer.py`, which is expected to fail.

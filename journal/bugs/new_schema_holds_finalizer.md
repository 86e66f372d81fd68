# New schema holds finalizer

Status: fixed.

**Found by** a model tester of writes over HTTP.

**How it showed.** The finalizer of an older object cannot be removed (422 `spec.queue: Required value`), so the object is never deleted. It takes an operator's documented step (a CRD's next release, with a required field and a default).

**Cause,** with the lines of e512f444. crates/kube/src/write/stored.rs:16: `load` neither prunes nor defaults the stored object, so the server's own default counts as the client's change in `find_unchanged` (crates/kube/src/schema/violations.rs:76).

**The same mistake elsewhere.** A label patch raises `generation` after a new default (seen; the peer does not). dropped_field_blocks_apply has the same root.

**Fix.** What a write leaves as it is stored gets no defaults and is not pruned, so it counts as unchanged.

**What failed.** The first fix pruned and defaulted the stored object, as kube-apiserver does when it reads. Our reads do not, so [writes changed what they did not name](status_write_prunes_spec.md).

**Test.** `what_a_new_schema_adds_and_prunes_is_not_the_clients_change` in `crates/tidemark/tests/cluster/own_platform/writes/kinds.rs`, and `bugs/scripts/new_schema_holds_finalizer.py`.

**Cost.** An older object gets a new default only when a write changes the map that lacks it.

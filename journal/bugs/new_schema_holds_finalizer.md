# New schema holds finalizer

Status: fixed.

**Found by** a model tester of writes over HTTP.

**How it showed.** The finalizer of an older object cannot be removed (422 `spec.queue: Required value`), so the object is never deleted. It takes an operator's documented step (a CRD's next release, with a required field and a default).

**Cause,** with the lines of e512f444. crates/kube/src/write/stored.rs:16: `load` neither prunes nor defaults the stored object, so the server's own default counts as the client's change in `find_unchanged` (crates/kube/src/schema/violations.rs:76).

**The same mistake elsewhere.** A label patch raises `generation` after a new default (seen; the peer does not). dropped_field_blocks_apply has the same root.

**Fix.** The stored object is pruned and defaulted, silently, before it is patched or compared, as kube-apiserver does when it reads. The result is stored even if the client changes nothing, since our reads add no defaults. A node's rights are still judged by the object as it is stored, so a default cannot give it one.

**Test.** `what_a_new_schema_adds_and_prunes_is_not_the_clients_change` in `crates/tidemark/tests/cluster/own_platform/writes/kinds.rs`, and `bugs/scripts/new_schema_holds_finalizer.py`.

**Cost.** One more copy of the object in each update of a kind with a schema. A write at `/status` now prunes and defaults the rest too.

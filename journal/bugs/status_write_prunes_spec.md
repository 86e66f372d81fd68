# After a change of the schema, a node's write at /status deletes and adds fields of the spec, with no new generation

Status: fixed.

**Found by** a model tester of writes over HTTP.

**How it showed.** A CRD's next release dropped `spec.note` and gave `spec.replicas` a default. A node with `owner-writes = "status"` patched its task's status. The spec that readers get went from `{node, note}` to `{node, replicas: 3}`, both at generation 1 (2 runs of 2). The manual promises that a write at `/status` changes only the status. A controller that waits for a new generation misses the change, and heartbeats erase a renamed field before anybody has copied it. A user's patch that sets such a field to its default also changes the spec at the same generation. 0.6.0 keeps the spec in the first case, and raises the generation in the second.

**Cause.** crates/kube/src/write/rules.rs:247, 250 and 257 take the pruned and defaulted object for the old one, but reads serve the stored one. The page of new_schema_holds_finalizer names the pruning as a cost of its fix.

**Fix.** Normalizing the stored object bred three bugs, and is gone. A write is patched onto, and compared with, the object that readers get. The schema removes no field that is the same there, and gives defaults only to the maps and lists that differ. At the root an update gets a default only for a part that it has removed, and need not add a required part that was missing.

**Test.** `a_write_of_the_status_or_a_label_leaves_an_older_spec_alone` in `crates/kube/tests/protocol/unnamed_values.rs`, and `bugs/scripts/status_write_prunes_spec.py`.

**Cost.** A dropped field stays until a write removes or changes it, and a write that changes nothing stores no new defaults. An item of a list that one write both moves and changes counts as new, so its dropped fields are pruned with a warning, or refused if the write is strict.

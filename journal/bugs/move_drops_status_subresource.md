# After `collections move`, a kind that 0.6.0 recorded has no status subresource, and updates erase its status

Status: open.

**Found by** a model tester of moves between prefixes.

**How it showed.** 0.6.0 recorded a kind by its names. After the upgrade the same file was applied with `--prefix /blue/ --tenant /blue/`, as the manual says, and the keys were copied. The move said only "moved". A patch at `/status` then got 404, and an update that sent only the spec erased the stored status, in 2 runs of 2. The manual says that a recorded kind keeps its setting, and at the old prefix `apply` calls that file the same as the record. The changelog's step, `status-subresource = true`, avoids it, but speaks only of a new store. 0.6.0 does not have this bug.

**Cause.** `Declaration::replacing` inherits the setting only from the same prefix's record, so the new record gets `false` (crates/tidemark/src/collections/mod.rs:218). `check_move_keeps` (line 162) compares only the kinds' names and whether they have writers.

**Test.** `bugs/scripts/move_drops_status_subresource.py`, which is expected to fail.

# After `collections move`, a kind that 0.6.0 had recorded had no status subresource

Status: fixed.

**Found by** a model tester of moves between prefixes.

**How it showed.** 0.6.0 recorded a kind by its names. After the upgrade the same file was applied with `--prefix /blue/ --tenant /blue/`, as the manual says, and the keys were copied. The move said only "moved". A patch at `/status` then got 404, and an update that sent only the spec erased the stored status, in 2 runs of 2. The manual says that a recorded kind keeps its setting, and at the old prefix `apply` calls that file the same as the record. The changelog's step, `status-subresource = true`, avoids it, but speaks only of a new store. 0.6.0 does not have this bug.

**Cause.** `Declaration::replacing` inherits the setting only from the same prefix's record, so the new record gets `false` (crates/tidemark/src/collections/mod.rs:218). `check_move_keeps` (line 162) compares only the kinds' names and whether they have writers.

**Fix.** A move is refused unless the new prefix declares each kind just as the old one does. That covers every key, such as `owner`, `prefix` and the names in `writers`. The refusal names those that differ.

**Test.** `a_move_is_refused_if_the_new_prefix_declares_a_kind_otherwise`, and `bugs/scripts/move_drops_status_subresource.py`.

**Cost.** A change of a kind takes an `apply` before or after the move.

# Prefix delete skips finalizer

Status: fixed.

**Found by** a model tester of the faults that the journal had recorded.

**How it showed.** `tidemark delete --prefix` without --force deletes an object whose finalizer had been confirmed before the deletion. It takes plain use: a controller adds a finalizer while the command runs.

**Cause,** with the lines of e512f444. crates/tidemark/src/client.rs:214: it pages through the range (objects.rs:121), and then sends a DeleteRange with no compare.

**Fix.** The range is deleted in a transaction, on the condition that none of its keys is newer than the check, and that the records of collections are the same. If that fails, the command checks the newer keys and tries again, up to 100 times.

**Test.** `delete_by_prefix_sees_a_finalizer_that_is_added_just_before_it_deletes` in `crates/tidemark/tests/cluster/own_platform/writes/races.rs`, and `bugs/scripts/prefix_delete_skips_finalizer.py`.

**Cost.** A range that is written without pause may need `--force`.

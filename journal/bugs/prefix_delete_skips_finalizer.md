# Prefix delete skips finalizer

Status: open.

**Found by** a model tester of the faults that the journal had recorded.

**How it showed.** `tidemark delete --prefix` without --force deletes an object whose finalizer had been confirmed before the deletion. It takes plain use: a controller adds a finalizer while the command runs.

**Cause,** with the lines of e512f444. crates/tidemark/src/client.rs:214: it pages through the range (objects.rs:121), and then sends a DeleteRange with no compare.

**Fix.** None has been tried.

**Test.** `bugs/scripts/prefix_delete_skips_finalizer.py`, which is expected to fail.

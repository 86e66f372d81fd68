# Moved item loses newer field

Status: open.

**Found by** a model tester of other testers' leads.

**How it showed.** A JSON patch that removes one container deletes that member from another, and gets 200. It takes plain use (a built-in kind in JSON, with a member that Tidemark's types lack).

**Cause,** with the lines of e512f444. crates/kube/src/write/stored.rs:88 looks for the stored member at the same index of the list.

**Fix.** None has been tried.

**Test.** `bugs/scripts/moved_item_loses_newer_field.py`, which is expected to fail.

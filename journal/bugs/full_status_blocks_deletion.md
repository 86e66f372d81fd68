# Full status blocks deletion

Status: open.

**Found by** a model tester of other testers' leads.

**How it showed.** An object with a finalizer and a status at the store's limit cannot be deleted: 413 over HTTP, and from `tidemark delete`. It takes whoever may write a status, sending odd input.

**Cause,** with the lines of e512f444. crates/kube/src/write/rules.rs:304 adds the mark to a value that has no room left.

**Fix.** None has been tried.

**Test.** `bugs/scripts/full_status_blocks_deletion.py`, which is expected to fail.

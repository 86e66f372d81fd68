# Export disowns lock holder

Status: open.

**Found by** a model tester of the manual's procedures.

**How it showed.** After an export the leader's key and lease are at etcd. Its check that it owns the key (`Mutex.IsOwner`) fails, and Proclaim is refused. Resign succeeds and deletes nothing, so it stays the leader. It takes operator's step, with a leader or holder still running.

**Cause,** with the lines of e512f444. crates/tidemark/src/migrate/export.rs:175. Every key gets a new creation revision, and a holder knows its key by the old one.

**Fix.** None has been tried.

**Test.** `bugs/scripts/export_disowns_lock_holder.py`, which is expected to fail.

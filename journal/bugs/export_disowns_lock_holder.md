# After an export, a leader no longer owned its key

Status: fixed.

**Found by** a model tester of the manual's procedures.

**How it showed.** After an export the leader's key and lease are at etcd. Its check that it owns the key (`Mutex.IsOwner`) fails, and Proclaim is refused. Resign succeeds and deletes nothing, so it stays the leader. It takes operator's step, with a leader or holder still running.

**Cause,** with the lines of e512f444. crates/tidemark/src/migrate/export.rs:175. Every key gets a new creation revision, and a holder knows its key by the old one.

**Fix.** etcd cannot be given the old revision, so [the export refuses](export_gives_lock_two_holders.md) while a lock or an election has a key.

**Test.** `an_export_refuses_a_held_lock_before_it_copies`.

**Cost.** As there.

**What failed.** Nothing.

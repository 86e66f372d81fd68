# Export gives lock two holders

Status: open.

**Found by** a model tester of defaults and documented caveats.

**How it showed.** After "exported and verified", the waiter is granted the lock at etcd while the holder's key and lease are there. It takes an operator's step, with a lock's waiter still running.

**Cause,** with the lines of e512f444. crates/tidemark/src/migrate/export.rs:133 writes keys in key order, many to a revision, so both keys have one creation revision.

**Fix.** None has been tried.

**Test.** `bugs/scripts/export_gives_lock_two_holders.py`, which is expected to fail.

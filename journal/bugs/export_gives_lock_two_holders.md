# After an export, a lock had two holders

Status: fixed.

**Found by** a model tester of defaults and documented caveats.

**How it showed.** After "exported and verified", the waiter is granted the lock at etcd while the holder's key and lease are there. It takes an operator's step, with a lock's waiter still running.

**Cause,** with the lines of e512f444. crates/tidemark/src/migrate/export.rs:133 writes keys in key order, many to a revision, so both keys have one creation revision.

**Fix.** The export refuses, before it writes anything, while a lease holds a key of the form `NAME/LEASE`.

**Test.** `an_export_refuses_a_held_lock_before_it_copies`.

**Cost.** The operator must stop such programs, as the manual already asked, and wait for their keys to go.

**What failed.** Keeping the order of creation was rejected unbuilt. It would still [disown the holder](export_disowns_lock_holder.md).

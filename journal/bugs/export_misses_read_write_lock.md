# An export lets the Go client's read-write lock through, which then has two holders

Status: open.

**Found by** a model tester of the changes to moves.

**How it showed.** The manual says that an export refuses while any of etcd's locks has a key. With two writers of `RWMutex` (client/v3/experimental/recipes), it said "exported and verified". The waiter then got the lock at etcd while the holder's key was there. It showed in 3 runs of 3, and in one with the Go library itself. 0.6.0 has it too. It takes an operator's step, with such a program left running against the manual's advice.

**Cause,** with the lines of 5b7a2dd2. crates/tidemark/src/migrate/export.rs:134 knows a lock only by a key that ends in its lease's number. This lock's keys are `NAME/write/NANOSECONDS` and `NAME/read/NANOSECONDS`. The guess also errs the other way: the plain key `/workers/1` on lease 1 is refused as a lock.

**Test.** `bugs/scripts/export_misses_read_write_lock.py`, which is expected to fail.

# An export lets the Go client's read-write lock through, which then has two holders

Status: fixed.

**Found by** a model tester of the changes to moves.

**How it showed.** The manual says that an export refuses while any of etcd's locks has a key. With two writers of `RWMutex` (client/v3/experimental/recipes), it said "exported and verified". The waiter then got the lock at etcd while the holder's key was there. It showed in 3 runs of 3, and in one with the Go library itself. 0.6.0 has it too. It takes an operator's step, with such a program left running against the manual's advice.

**Cause,** with the lines of 5b7a2dd2. crates/tidemark/src/migrate/export.rs:134 knows a lock only by a key that ends in its lease's number. This lock's keys are `NAME/write/NANOSECONDS` and `NAME/read/NANOSECONDS`. The guess also errs the other way: the plain key `/workers/1` on lease 1 is refused as a lock.

**Fix.** The guess by names is gone. Any key with a lease may belong to a lock, so the export refuses it, unless the operator names its prefix in `--no-locks-under`. The caches' own keys pass, and so do values in kube-apiserver's encodings, so Kubernetes needs no flag.
An import needs no such rule, since it keeps each key's revisions and goes on above them.

**Test.** `an_export_refuses_a_held_lock_before_it_copies` and `bugs/scripts/export_misses_read_write_lock.py`.

**Cost.** A store with other keys on leases, such as a registry of services, needs that flag.

**What failed.** Keeping the keys' order was rejected unbuilt. The waiter compares with the revision that it remembers, which is below all new ones.

# A cache that was cut off during a rollback of etcd keeps later caches from noticing it

Status: fixed.

**Found by** a model tester of restores of etcd, forwarded reads and locks.

**How it showed.** One cache was cut off while `lost` was written. The other stopped, and etcd was rolled back. The first came back, and then the second started, and served a resume from the lost history. The client kept `lost` and never got two new pods, though a watch must give every change or fail. It showed in 3 of 3 runs, and not if the first cache stayed cut off. 0.6.0 has it too.

**Cause.** `crates/mirror/src/restores/judge.rs:251` takes any cache that has ever read the processes for a witness, however long it was out of touch. Line 301 then writes the new processes into the note, which removes the evidence for all others.

**Fix.** A running cache vouches only for the revisions that it had applied, which it compares with the restarted etcd. It records the later ones, up to etcd's present revision, as [unwitnessed](../restores-of-etcd.md#the-floor), in the same write as the new processes.

**Test.** `TestACacheVouchesForJustTheRevisionsThatItSawBeforeEtcdRestarted`, and `bugs/scripts/cut_off_cache_vouches_for_rollback.py`.

**Cost.** After a restart of all of etcd, a resume is too old if its revision was made while the cache was out of touch.

# `collections move` takes a copy whose keys have lost their leases, and those objects never expire

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** One pod was on a lease. The keys were copied to `/blue/` by a get and a put, since the manual says only to "copy the keys". It also says that the move refuses a copy that is not exact. The move said "moved", and after the lease was revoked a consistent list still held the pod, in 3 runs of 3. With the lease copied too, the pod was gone. By reading, every Event that was written over HTTP has a lease, and would stay for good. It takes an operator's step.

**Cause.** `differences` (crates/tidemark/src/collections/comparison.rs:43) compares keys and values, and not leases.

**Fix.** The move also compares each key's lease.

**Test.** `a_move_is_refused_until_the_copy_is_exact` and `bugs/scripts/move_takes_copy_without_leases.py`.

**Cost.** None.

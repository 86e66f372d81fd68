# Revocation deletes guarded object

Status: open.

**Found by** a model tester of the faults that the journal had recorded.

**How it showed.** A writer that is not among a collection's `writers` revokes a lease while the named writer puts an object on it, and so deletes the confirmed object (204 and 234 of 300 tries). It takes plain use by two writers, at the same moment.

**Cause,** with the lines of e512f444. crates/etcd/src/lease.rs:55 and 64: `require_writable_keys` looks at the lease's keys before the revocation is proposed, so it misses every put that is still in Raft. The window is a whole commit, not an instant.

**The same mistake elsewhere.** The same look in front of etcd, and for renewals (lease.rs:209).

**Fix.** None has been tried.

**Test.** `bugs/scripts/revocation_deletes_guarded_object.py`, which is expected to fail.

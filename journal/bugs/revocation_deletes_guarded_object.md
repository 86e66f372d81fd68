# Revocation deletes guarded object

Status: fixed.

**Found by** a model tester of the faults that the journal had recorded.

**How it showed.** A writer that is not among a collection's `writers` revokes a lease while the named writer puts an object on it, and so deletes the confirmed object (204 and 234 of 300 tries). It takes plain use by two writers, at the same moment.

**Cause,** with the lines of e512f444. crates/etcd/src/lease.rs:55 and 64: `require_writable_keys` looks at the lease's keys before the revocation is proposed, so it misses every put that is still in Raft. The window is a whole commit, not an instant.

**The same mistake elsewhere.** The same look in front of etcd, and for renewals (lease.rs:209).

**Fix.** The revocation names the keys that are closed to its caller, and each member looks for them as it applies it. [Judging a right with the act](../judging-with-the-act.md) has the rules, their costs and the ideas that lost.

**Cost.** Format 6. Until all members run 0.7.0, such a writer can revoke no lease.

**Test.** `a_revocation_never_deletes_an_object_that_is_put_on_the_lease_meanwhile`, and `bugs/scripts/revocation_deletes_guarded_object.py`.

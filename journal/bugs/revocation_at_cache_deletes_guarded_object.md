# Revocation at cache deletes guarded object

Status: fixed.

**Found by** a model tester of other testers' leads.

**How it showed.** A writer that is not among the `writers` deletes a confirmed object by revoking its lease (142 of 300 tries in the first run). It takes plain use by two writers at the same moment, in front of etcd (the revoker has the permission for secrets).

**Cause,** with the lines of e512f444. crates/etcd/src/lease.rs:55 looks first and revokes afterwards.

**Fix.** etcd has no conditional revocation, so a cache refuses every revocation of a caller to whom any collection is closed. [Judging a right with the act](../judging-with-the-act.md) has the rules, their costs and the ideas that lost.

**Cost.** That caller's leases have to run out.

**Test.** `a_revocation_never_deletes_an_object_that_is_put_on_the_lease_meanwhile`, and `bugs/scripts/revocation_at_cache_deletes_guarded_object.py`.

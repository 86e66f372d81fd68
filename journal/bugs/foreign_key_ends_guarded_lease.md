# Foreign key ends guarded lease

Status: fixed.

**Found by** a model tester of limits and rights.

**How it showed.** `reporter` may neither delete the scheduler's task nor revoke its lease. It puts a report of its own on that lease, whose id `lease list` shows. From then on the scheduler's renewals are refused, the lease ends, and the confirmed task is deleted. The scheduler's Go client only says "expired or revoked". It is the same in front of etcd. It takes plain use (one put, by a writer who may write some collection that the lease's holder may not).

**Cause,** with the lines of e512f444. crates/etcd/src/lease.rs:209 refuses a renewal if the lease holds any key that is closed to the caller. But a put may attach a key to anybody's lease: crates/etcd/src/access.rs:116 never looks at `put.lease`.

**The same mistake elsewhere.** A writer with secrets puts a secret on any plain writer's lease, whose renewal and revocation are then refused (run once by hand; crates/store/src/service.rs:287). That needs no `writers`.

**Fix.** A renewal is refused only if the caller may write none of the lease's keys. [Judging a right with the act](../judging-with-the-act.md) has the rules, their costs and the ideas that lost.

**Cost.** A writer with a key of its own on a lease may renew it, even if it also holds a secret or a guarded object. It still cannot revoke it.

**Test.** `a_foreign_key_on_a_lease_does_not_end_its_renewals`, and `bugs/scripts/foreign_key_ends_guarded_lease.py`.

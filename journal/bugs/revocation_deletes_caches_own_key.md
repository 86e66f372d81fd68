# Revocation deletes caches own key

Status: fixed.

**Found by** a model tester of rights and guards.

**How it showed.** A plain writer deletes a cache's `tidemark%defaults-holder-*` by revoking its lease, though it may not delete the key. It takes plain use (a writer revokes a lease from `lease list`).

**Cause,** with the lines of e512f444. crates/etcd/src/lease.rs:47-75 checks a lease's keys for secrets and for `writers`, and never with `authorize_records`.

**The same mistake elsewhere.** A renewal keeps a dead cache's holder alive (lease.rs:199).

**Fix.** Tidemark's own keys are among those that a revocation protects, except for a waiter's mark, which is on its caller's lease. [Judging a right with the act](../judging-with-the-act.md) has the rules, their costs and the ideas that lost.

**Test.** `no_writer_changes_tidemarks_own_keys_in_any_way`, and `bugs/scripts/revocation_deletes_caches_own_key.py`.

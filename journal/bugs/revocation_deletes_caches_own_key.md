# Revocation deletes caches own key

Status: open.

**Found by** a model tester of rights and guards.

**How it showed.** A plain writer deletes a cache's `tidemark%defaults-holder-*` by revoking its lease, though it may not delete the key. It takes plain use (a writer revokes a lease from `lease list`).

**Cause,** with the lines of e512f444. crates/etcd/src/lease.rs:47-75 checks a lease's keys for secrets and for `writers`, and never with `authorize_records`.

**The same mistake elsewhere.** A renewal keeps a dead cache's holder alive (lease.rs:199).

**Fix.** None has been tried.

**Test.** `bugs/scripts/revocation_deletes_caches_own_key.py`, which is expected to fail.

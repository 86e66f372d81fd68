# Behind a second cache, a long write in etcd still ended a writer's lease

Status: fixed.

**Found by** a model tester of [the first fix](long_write_ends_lease_from_etcd.md), before any release had it.

**How it showed.** A plain writer had long been renewing a lease from etcd at a cache that follows another. One long write ended it. 0.7.0 kept it.

**Cause.** Each stream remembered its own leases. The outer cache makes a call for each renewal, so the inner one, which judges, remembered nothing.

**Fix.** The cache remembers them, by lease and caller.

**Test.** `a_writer_keeps_the_leases_that_it_was_allowed_while_etcd_lists_no_keys`, and `bugs/scripts/long_write_ends_chained_lease.py`.

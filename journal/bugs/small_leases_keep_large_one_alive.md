# A lease with thousands of keys never ended while smaller ones kept running out

Status: fixed. No release had it.

**Found by** a model tester of the fix of [leases_of_events_stop_the_store](leases_of_events_stop_the_store.md).

**How it showed.** With syncs of 60 ms and 100 small leases running out each second, a lease of 5 s still held its 4,100 keys 20 s after its time.

**Cause.** Small leases go first, and a lease that would take a command beyond 4,000 keys waits for the next. A smaller one had always run out by then, so it never came first.

**Fix.** The lease that did not fit into one command leads the next.

**Test.** `a_large_lease_ends_although_smaller_ones_run_out_during_every_commit` in `crates/store/tests/slow_disk.rs`, and `bugs/scripts/small_leases_keep_large_one_alive.py`.

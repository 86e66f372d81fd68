# A long write in etcd ended a writer's lease unless a cache had granted it

Status: fixed.

**Found by** the author of [the rule that only a granter's renewal goes ahead](slow_list_lets_any_writer_renew.md), as its cost. No release had that rule.

**How it showed.** A plain writer had been renewing a lease of 3 s at a cache. etcd itself had granted it. During one write of 7 s the lease ended, with its key.

**Cause.** The renewal waited for etcd's list of the lease's keys, which comes only after the write.

**Fix.** A cache remembers up to 100,000 leases, each with a caller who has renewed it within its TTL and the last minute. At first [each stream did](long_write_ends_chained_lease.md). When the list is late, their renewals go ahead after 0.6 s, as a granter's do. A refusal ends that.
So a client's other renewals no longer pile up for seconds either, which had [ended even a granter's lease](other_lease_ends_granters_lease.md). A tester lost none of 3,000 with the first form of this fix.

**Test.** `a_writer_keeps_the_leases_that_it_was_allowed_while_etcd_lists_no_keys`, and `bugs/scripts/long_write_ends_lease_from_etcd.py`.

**Cost.** A writer that loses the right to a lease between its last renewal and such a write can renew it until the write ends. One that was refused, or had not been renewing it, cannot. Writers share the table, [now fairly](one_writer_fills_kept_leases.md).

**What is left** is [a caller's first renewal at a cache](long_write_ends_moved_lease.md).

# One writer with 100,000 leases left the others' to end in a long write

Status: fixed.

**Found by** the model that fixed [long_write_ends_lease_from_etcd](long_write_ends_lease_from_etcd.md), as a cost of that fix. A model tester could not renew so many leases in time on a busy machine, so it showed only in the table's own test.

**Cause.** During a long write in etcd, a cache renews the leases that it remembers their callers keeping alive. All writers shared that table, and a full one took nothing more.

**Fix.** In a full table, the writer with the most leases makes way for one with fewer. The bound on memory is the same. A fixed share was rejected, since it would protect a lone writer with many leases less than before.

**Test.** `a_writer_that_fills_the_table_takes_no_room_from_one_with_fewer_leases`.

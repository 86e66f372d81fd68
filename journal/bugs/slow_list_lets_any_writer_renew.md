# While etcd is slow to list a lease's keys, any writer can renew that lease

Status: fixed.

**Found by** the model that fixed [long_write_ends_writers_lease](long_write_ends_writers_lease.md), as a cost of that fix. Another wrote the script.

**How it showed.** A lease in etcd held only a secret. While etcd applied one long write, a writer without the permission for secrets renewed that lease at a cache, in 3 of 3 runs. It is refused without that write.
So a writer can keep keys alive that it may not write. It can neither read nor change them.

**Cause.** A renewal goes ahead if etcd has not listed the lease's keys within 0.6 s (`may_renew` in `crates/etcd/src/renewals/rights.rs`).

**Fix.** If a writer's grant names no id, the cache chooses one: 39 random bits, and 24 bits of a hash of those and the writer's name (`crates/etcd/src/renewals/granter.rs`).
When the list is late, a renewal goes ahead only if the id fits its caller. Any other waits for the list. Every cache can check that with no state, also after a restart.
With 31 random bits and 32 of hash, a writer with a million leases would draw a used id in one grant of 2,000.

**Cost.** A writer that renews a lease which another has granted, which it got from etcd itself or from 0.7.0, or whose id it chose, can lose it during a write that outlasts the lease. [A later fix](long_write_ends_lease_from_etcd.md) spares one that was renewing it before.
A granter can still renew during such a write when only others' keys are on its lease.

**Why no cache can keep every rightful lease.** etcd takes renewals during such a write, and leases run out, but it lists no keys. Take two runs. In one, a key that the caller may write was put on the lease
just before the long write, at another cache and outside this one's prefix. In the other it was not. Until the write ends, this cache has the same memory, the same answers from etcd and the same request in both.
If the write outlasts the lease, to wait or refuse ends a lease that its holder renews in the first run. To renew lets the writer in in the second, and etcd cannot take a renewal back.

| Way round | Why it fails, by reasoning |
| --- | --- |
| Keep the last refusal while the list is late | It ends the lease in the first run, and a caller's first renewal still passes |
| Go by the keys in the cache's own copy | The caller's key may lie outside it |
| Revoke the lease when a late list refuses | Its holder may have renewed it elsewhere |

**Test.** `only_its_granter_renews_a_lease_while_etcd_lists_no_keys`, and `bugs/scripts/slow_list_lets_any_writer_renew.py`.

# A writer's lease ends if it begins to renew it during a long write in etcd

Status: open.

**Found by** the author of [the wider fix](long_write_ends_lease_from_etcd.md), which leaves it.

**How it shows.** etcd takes 6 s to apply one write. Meanwhile a plain writer first renews at a cache a lease of 3 s that it did not get from one, and whose key lies outside the cache's `--prefix`. The lease ends, with its key.
The client gets no answer to those renewals, so it can know. Granting the lease at a cache, with no id, avoids it.

**Cause.** The cache has to check the caller's right against the lease's keys, and etcd lists none until the write ends.

**Narrowed.** A late renewal now also goes ahead if the cache's own copy has a key on the lease that the caller may write (`crates/etcd/src/renewals/leased_keys.rs`). So keys under the prefix are safe.
That costs a pass over the copy, at most twice a second and only while lists are late. `a_key_in_the_caches_copy_lets_its_writer_renew_while_etcd_lists_no_keys` tests it.

**Why no rule removes the rest.** The cache knows nothing of this caller and this lease. To renew it would let any writer renew any lease, [which was a hole](slow_list_lets_any_writer_renew.md). That entry has the proof that no cache can do both.

**Test.** `bugs/scripts/long_write_ends_moved_lease.py`, which is expected to fail.

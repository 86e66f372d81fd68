# A writer's lease ends if it begins to renew it during a long write in etcd

Status: open.

**Found by** the author of [the wider fix](long_write_ends_lease_from_etcd.md), which leaves it.

**How it shows.** etcd takes 6 s to apply one write. Meanwhile a plain writer first renews at a cache a lease of 3 s that it did not get from one. The lease ends, with its key.
The client gets no answer to those renewals, so it can know. Granting the lease at a cache, with no id, avoids it.

**Cause.** The cache has to check the caller's right against the lease's keys, and etcd lists none until the write ends.

**Why no rule removes it.** The cache knows nothing of this caller and this lease. To renew it would let any writer renew any lease, [which was a hole](slow_list_lets_any_writer_renew.md). That entry has the proof that no cache can do both.

**Test.** `bugs/scripts/long_write_ends_moved_lease.py`, which is expected to fail.

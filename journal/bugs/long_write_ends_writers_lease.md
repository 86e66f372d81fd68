# In front of etcd, one long write ended the leases that writers renewed through a cache

Status: fixed.

**Found by** a model tester of the clients and connectors.

**How it showed.** A plain `--writer` renewed a lease of 3 s with etcdctl, at a cache with TLS in front of etcd 3.7.4. Another client made one write that etcd took about 7 s to apply.
The lease ended and its key was deleted, in 3 of 3 runs. A lease that was renewed at etcd itself stayed, and so did one that an administrator renewed at the cache.
Deleting a prefix of a million keys, which took 6.7 s, did the same to a lease of 2 s in the one run that tried it. 0.6.0 has the fault too.
[The manual](../../docs/etcd-api.md#leases) says that a lease never ends early.

**Cause.** Before each renewal of a caller with limited rights, the cache has etcd list the lease's keys (`crates/etcd/src/renewals/rights.rs:89`), and the renewal waits for that (`resend.rs:61`).
etcd answers renewals while it applies the write, but evidently not `LeaseTimeToLive`. Other causes of a lag in applying, such as a slow disk, were not tried.

**Fix.** A renewal is refused only by a list that has come. If a member has had the question for 0.6 s and no member has answered, the renewal goes ahead. The cause of the delay does not matter.

**Test.** `only_its_granter_renews_a_lease_while_etcd_lists_no_keys`, and `bugs/scripts/long_write_ends_writers_lease.py`.

**Cost.** At first [any writer could renew a lease](slow_list_lets_any_writer_renew.md) during such a delay. Now only its granter can, so the script grants its lease at the cache. A cache that is not ready yet, or whose rules at hand refuse, still waits for fresh rules.

**Rejected, by reasoning.** Going by the verdict on the previous renewal leaves each lease's first renewal at a cache waiting, and needs a table of all leases. Judging no renewal gives the rule up in plain use too.

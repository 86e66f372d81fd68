# A burst of renewals of a lease with many keys takes gigabytes of etcd's memory

Status: fixed.

**Found by** a model tester of the changes to who may write, revoke and renew.

**How it showed.** A cache with TLS stood in front of etcd, and no collection named its writers. A writer with secrets sent 250 renewals of a lease with 20,000 keys. etcd grew from 65 MiB to over 1 GiB in 4 of 4 runs.
In the two that were not stopped there, it reached 5 GB, and the cache 0.9 and 1.6 GB. In one of those, only 2 renewals were answered, and another client's renewed lease of 4 s ended.
With 0.6.0 the same burst took 35 ms, and etcd did not grow. [The manual](../../docs/etcd-api.md#leases) says that clients take turns.

**Cause.** Each attempt at a renewal first has etcd list all of the lease's keys (`crates/etcd/src/renewals/rights.rs:19`), now for every caller but an administrator. A seat allows for 10 KB, but that
answer has 2 MB. Once etcd is slow, each resend asks again while the earlier attempts go on, on the connections that all clients' renewals share.

**Fix.** A caller who may write secrets and every collection needs no list, as in 0.6.0. For the others the list is a step before the renewal, and no longer part of each attempt.
One caller's renewals of one lease that are under way together share its verdict. A refusal is shared only with renewals that came before its list was asked for.

**Test.** `a_burst_of_renewals_has_etcd_list_the_leases_keys_at_most_once`, and `bugs/scripts/renewals_of_large_lease_fill_etcd.py`.

**Cost.** In front of etcd, the first kind of caller can renew a lease that holds only Tidemark's own keys. It could before, by attaching a key. For the others, a renewal that overlaps no other
still takes a list, which is asked for again twice a second while it is late.

**Rejected, by reasoning.** Judging no renewal would be simplest, but any writer could then keep a secret from expiring and leave no trace. A lock inside each attempt would hold resends up behind a frozen member.

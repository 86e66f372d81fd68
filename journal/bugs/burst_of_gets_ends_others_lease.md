# A burst of gets through a cache ends another client's renewed lease

Status: fixed.

**Found by** a model tester of the store's locks, leases and watches.

**How it showed.** A client sent 9,000 gets on each of 20 connections to a cache without TLS, for one small key outside the cache's prefix, and read all answers. A lease of 3 s, which etcdctl renewed through that
cache, ended during the first burst, and its key was deleted. The cache grew to over 1 GB. It showed in 4 of 4 runs. With the key under the prefix, the lease lasted and the cache took 314 MiB.

The manual says that [a renewal with no response is sent again](../../docs/etcd-api.md#leases), and that a busy server [is fair to its clients, and takes leases as urgent](../../docs/clients.md#fair-sharing).

**Cause.** `crates/etcd/src/kv/read.rs:100` forwards a get of one key without a seat in any queue. All of them wait, first come, first served, on the connection that renewals and writes take too
(`crates/etcd/src/pass_on.rs:53`). By reading, a certificate that may only read is enough, and the calls of `ask_upstream`, such as LeaseTimeToLive and MemberList, can do the same.

**Fix.** Renewals have [connections of their own](../renewals.md), at the cost of at least one more for each cache. Forwarded gets still take no seat, so the memory of such a burst is as before.

**Test.** `etcd_api::renewals::a_renewal_goes_round_a_lost_connection` checks that no renewal waits for a blocked connection. The script is `bugs/scripts/burst_of_gets_ends_others_lease.py`.

# Burst of renewals ends others lease

Status: fixed.

**Found by** a model tester of limits and rights.

**How it showed.** A writer sends 600,000 renewals of its own lease on 1,000 KeepAlive streams to a cache. Another client's lease of 4 s, which etcdctl renews through that cache, is gone 6 to 9 s later with its key. The cache grows to 2 to 2.5 GB, and other clients' puts wait 4 s. The store is healthy. It takes other (one plain writer sends many renewals at once, on one connection).

**Cause,** with the lines of e512f444. crates/etcd/src/lease.rs:155 runs 256 renewals at once for each stream, with no bound for the connection or the client. Line 231 sends each as a call of its own on the shared connection, with no seat of `passed_on_calls`. That queue exists because calls there "wait first come, first served" (crates/etcd/src/front.rs:50). Once a renewal waits 250 ms, line 181 sends it again, up to seven times, which lengthens the same queue.

**The same mistake elsewhere.** By reading, LeaseGrant, LeaseRevoke, LeaseTimeToLive, MemberList, Unlock and forwarded gets of one key take no seat either (crates/etcd/src/pass_on.rs:41, crates/etcd/src/kv/read.rs:100). A reader may make some of those.

**Fix.** Renewals have [a path of their own](../renewals.md), with a fair queue at caches and members. One client has at most 1,024 under way, and its streams are not read beyond that.

**Test.** `etcd_api::renewals::one_clients_renewals_on_many_streams_take_only_its_share`. The script is `bugs/scripts/burst_of_renewals_ends_others_lease.py`.

**Cost.** One client renews at most 1,024 leases for each round trip to the store, at each server.

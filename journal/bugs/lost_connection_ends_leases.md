# Lost connection ends leases

Status: fixed.

**Found by** a model tester of the store's core.

**How it showed.** A lease of 5 s that is renewed twice a second at a cache ends after 5 s, and its key is deleted. The store takes writes, the cache serves consistent reads, and new connections work. It happens at a plain cache as well as at a chained one. Any lease with under 7 to 11 s left is at risk: with packets dropped by nft and `etcdctl lease keep-alive`, a lease of 5 s ended, and one of 10 s in one of two tries. It takes an ordinary fault (one TCP connection stops carrying packets, as when a firewall or NAT forgets it).

**Cause,** with the lines of e512f444. crates/etcd/src/lease.rs:184 and 231. Every resend takes `Lane::Shared` (crates/etcd/src/pass_on.rs:53, crates/mirror/src/upstream/targets.rs:112), which is the lost connection. `find_another` only sends a probe, and that has its own connection to the same member, so nothing changes until the pings fail.

**The same mistake elsewhere.** With no fault, renewals queue behind other clients' puts on that connection. On a link of about 50 Mbit/s, 100 writers of 1.5 MB or 500 of 250 KB ended such a lease too, and 64 of 1 MB did not (one run each).

**Fix.** Renewals have [a path of their own](../renewals.md). Each resend takes another connection, and another member if there is one. A member whose own link to the leader is lost asks the other members.

**Test.** `etcd_api::renewals::a_renewal_goes_round_a_lost_connection` and `a_follower_that_cannot_reach_the_leader_has_another_member_renew`. The script is `bugs/scripts/lost_connection_ends_leases.py`.

**Cost.** A cache that renews has at least one more connection. While the store takes over 250 ms for a write, each server on the way repeats each renewal.

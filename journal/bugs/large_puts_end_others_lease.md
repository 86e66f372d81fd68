# Large puts through a cache end another client's renewed lease

Status: fixed.

**Found by** a model tester of the store's locks, leases and watches.

**How it showed.** In a network of 100 Mbit/s, 64 connections each put values of 1 MB through a cache, one at a time. Within 3 to 5 s, a lease of 3 s that etcdctl renewed through that cache had
ended, and its key was deleted. Nothing had failed, and `/readyz` passed. It showed in 5 of 5 runs. Renewed at the store itself, in the same network and beside the same puts, the lease lasted.
It also lasted beside 16 writers, in one run.

The manual says that [a renewal with no response is sent again](../../docs/etcd-api.md#leases), and that [leases are urgent](../../docs/clients.md#fair-sharing) at a busy server.

**Cause.** `crates/etcd/src/lease.rs:231` sends each renewal, and each resend, on the connection that all forwarded writes share (`crates/etcd/src/pass_on.rs:53` and 78). There it waits behind
their bytes. The queue for forwarded writes has a seat for each call, whatever its size (`crates/etcd/src/kv/write.rs`, `pass_on`), so it lets them all in. `lost_connection_ends_leases` comes from the
same connection.

**Fix.** Renewals have [connections of their own](../renewals.md), at the cost of at least one more for each cache.

**Test.** `etcd_api::renewals::a_renewal_goes_round_a_lost_connection` checks that no renewal waits for a blocked connection. The script is `bugs/scripts/large_puts_end_others_lease.py`.

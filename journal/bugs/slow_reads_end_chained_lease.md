# Behind two caches in front of etcd, a client's large reads end its own renewed lease

Status: fixed.

**Found by** a model tester of the store's locks, leases and watches.

**How it showed.** A cache stood in front of etcd, and a second cache behind it. At the second, a writer without the right to secrets renewed a lease of 5 s with etcdctl, and read 16 large ranges at 250 KB/s
each. The lease ended about 5 s later, and its key was deleted. Nothing had failed. It showed in 3 of 3 runs, and not when the client did the same at the first cache.

[The manual](../../docs/clients.md#fair-sharing) says that leases are urgent, and that wide reads give way.

**Cause.** In front of etcd, each renewal by such a writer first lists the lease's keys, to look for a secret (`crates/etcd/src/lease.rs:243`). The next cache counts that as one of the client's large reads
(lines 94 and 111), of which it may have 16. So the renewal and all its resends wait for a read to end. By reading, the check for `writers` (line 69) waits in the same way.

**Fix.** Lists of leases and of their keys have a queue of their own, and wait behind no read. Up to 128 are held at once, beside the large reads.

**Test.** `etcd_api::renewals::a_clients_large_reads_do_not_hold_up_the_list_of_a_leases_keys`. The script is `bugs/scripts/slow_reads_end_chained_lease.py`.

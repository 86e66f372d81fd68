# Sick member never grants lock without lease

Status: fixed.

**Found by** a model tester of the store.

**How it showed.** The same Lock call on a free lock is refused every time (12 of 12), and each attempt leaves a lease of 60 s. Through a cache with only that upstream, one call failed after 10 s and left 100 leases. It takes an ordinary fault (a slow follower), and a Lock or Campaign with lease 0 from a client that knows only that member.

**Cause,** with the lines of e512f444. crates/store/src/service.rs:614 remembers the hash of the inner transaction, and crates/etcd/src/waiting_line/waiter.rs:65 grants a new lease for each attempt before :178 builds that transaction from it.

**The same mistake elsewhere.** By reading, any retry that differs (a new timestamp), or that comes back after 4,096 other refusals (store/src/referrals.rs), is refused for as long as the sickness lasts.

**Fix.** A sick member no longer refuses writes. It told a retry by its hash, which failed for every client that does not repeat the same bytes. Sick leaders are still replaced, and caches still leave a sick member.

**Test.** `a_sick_follower_takes_each_write` and `bugs/scripts/sick_member_never_grants_lock_without_lease.py`.

**Cost.** A client that writes straight to a sick follower waits for it, as in etcd. [With half its link](../sick-members.md), that was a p99 of 2 s in place of 165 ms.

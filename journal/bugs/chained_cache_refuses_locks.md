# Behind two caches in front of etcd, a writer's Lock and Campaign are refused

Status: fixed.

**Found by** a model tester of the changes to who may write, revoke and renew.

**How it showed.** A cache stood in front of etcd, and a second followed it, both with TLS. At the second, a `--writer` called Lock and Campaign for names that nobody held. Both were refused, in 3 of 3 runs.
They worked at the first cache, and with 0.6.0. [The manual](../../docs/security.md) lets a writer use locks.

**Cause.** The second cache runs the waiting line itself, and sends its transactions in the caller's name (`crates/etcd/src/waiting_line/at_etcd.rs:154`). They name the mark `tidemark_waiting_*`.
The first cache takes that for a client's write of one of Tidemark's own keys (`crates/etcd/src/rights/own_keys.rs:36`). By reading, a second cache of 0.6.0 meets the same refusal during an upgrade.

**Fix.** A cache in front of etcd takes the write of a single mark from another cache, in whoever's name. The first server that a client reaches still refuses the client's own, and so does a member.
Behind two caches, the list of a lease's keys before a renewal was also asked for with the caller's rights, so a foreign secret on the lease failed the renewal. It now has the cache's.

**Test.** `a_writer_takes_its_turn_at_a_lock_behind_two_caches_in_front_of_etcd`, `a_foreign_secret_ends_no_lease_behind_two_caches_in_front_of_etcd`, and `bugs/scripts/chained_cache_refuses_locks.py`.

**Cost.** The clients of a second cache of 0.6.0 can write marks in etcd until that is upgraded. Nothing sweeps marks there.

**Rejected, by reasoning.** Sending the line's writes in the cache's own name would pass over the first cache's file, and would not help a second cache of 0.6.0.

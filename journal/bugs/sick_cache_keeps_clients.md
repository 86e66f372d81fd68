# A sick cache kept its clients

Status: fixed.

**Found by** a model tester of sick machines.

**How it showed.** With one of three caches dead, events were 18 ms late at p99. With one that lost a fifth of its packets, had a quarter of its link, or ran for 5% of the time, they were 6 to 35 s late for as long as that lasted.

**Cause.** `/readyz` and the hand-off looked at proofs and at counts of watchers, and never at how late the answers were. No cache knew of another.

**Fix.** Caches compare their delays, and a sick one [gives its clients away](../shedder.md).

**Test.** `crates/tidemark/tests/cluster/shedding.rs`, and `a_sick_cache_gives_its_watchers_away_and_gets_them_back` in the simulation. The scripts are `bugs/scripts/sick_cache_keeps_clients.py` and `sick_gateway_keeps_clients.py`.

**Cost.** Four small calls a second from each cache to each member. In front of etcd, a key and a lease for each cache.

**Tried and failed.** See [the shedder](../shedder.md#what-failed).

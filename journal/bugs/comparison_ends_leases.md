# Leases that were renewed through a cache ended while it compared its state

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** A store of one member was restarted. With 400,000 pods on a link of 1 Gbit/s, the cache passed no renewal on for 16.6 s, and leases of up to 15 s ended. In front of etcd a reset of all connections was enough. 0.4.0 did not have this bug.

**Cause.** The [comparison after losing touch](quiet_cache_misses_rollback.md) held back every call to a server that it had not yet cleared.

**Fix.** Renewals go over the connection of the comparison (`Members::channel_for_renewals`). That server has shown the cache's identity, a revision that is high enough, and [that most voters stand behind it](fork_confirms_renewal.md). An answer that the lease has ended is not believed, and is asked for again in the usual way. A cache behind that cache uses the connection that it last trusted, whose probes time out meanwhile.

**Test.** `leases_are_renewed_through_a_cache_that_is_comparing_its_state`, and `bugs/scripts/comparison_ends_leases.py`.

**Cost.** None. [Writes still wait](writes_wait_for_comparison.md) for the comparison.

**Considered and not built.** Sending renewals to every address. A fork that no probe has met yet could then confirm one.

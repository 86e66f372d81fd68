# A rollback goes unnoticed where etcd serves its metrics at another port

Status: fixed.

**Found by** a model tester of 0.7.0.

**How it showed.** etcd ran with `--listen-client-http-urls`, as in k3s and OpenShift, and started from an older copy of its disk while no cache ran. A new cache served a resume from the lost history. The client kept `lost` and missed a new pod, with no error.

**Cause.** A cache reads etcd's processes from `/metrics` at its client address, which then serves only gRPC. With no process known, it took every etcd for one that had kept running.

**Fix.** That exception is gone. Members that start from any disk hold an election, so the term is then above the one in that disk's note. With no metrics, a term that differs from the note's now counts as a restart of all of etcd.
A running cache spares a mere election: if its connection to the new member is older than the last answer of the old one, both ran at once. It then writes the new term into the note, so later caches are spared too.

**Cost.** Without metrics, an election that no cache sat through makes clients relist once. So does the restart of a cache's only member, for the revisions that the cache missed. 0.7.0 notes no terms there, so the upgrade from it counts as such an election.

**What lost.** A flag for the addresses of the metrics, with a cache that stays unready until it has read them. That would have stopped every such installation at its upgrade, and OpenShift guards those ports with another CA. The term needs no set-up.
The term had [been rejected before](cache_with_one_address_misses_rollback.md), because 9 of the simulation's 120 seeds in front of etcd call those relists needless. Its etcd has no metrics, so it had only ever tested the blind case. It now allows them, for the revisions up to the moment when the note has the new term, and only at a cache that did not sit through the election.
At first it allowed them at every cache, which a model tester found too lax. If a cache ignores that two members ran at once, seeds 8128 and 8143 now fail, but none of the 60 default ones in front of etcd.

**Test.** `TestAnElectionThatACacheSitsThroughExpiresNothingWhereEtcdsMetricsAreAtAnotherPort`, `TestARollbackIsNoticedWhereEtcdServesItsMetricsAtAnotherPort`, `an_election_that_a_cache_sits_through_costs_nothing_even_without_metrics`, and `bugs/scripts/split_ports_hide_rollback.py`.

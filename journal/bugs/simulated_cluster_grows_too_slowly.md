# In one seed of the simulation, a store grows too slowly

Status: fixed.

Seed 564 fails: its operator must grow one member into five within 10 s of the faults' end, and needs a little longer. No answer is wrong, and no promise sets a time for growing a cluster.

**Found by** a model that [made the simulated operator rest again](loosened_checks.md#what-a-second-reader-found-weaker). It was the only one of the seeds 0..1300 that failed.

**How it showed.** `not fresh in time`, for the operator. All five vote after 9.83 s, and the operator has not seen that at 10 s.

**Cause.** The one member takes 2.9 s to start, of which 2.5 s are [a deliberate wait](former_sole_voter_serves_alone.md). Each newcomer votes about 0.35 s after it is added. The rest goes to the operator's own rests and random choices of a machine.

**Fix.** [A lone store no longer grows](../lone-stores.md), and waits only at its first start. The simulated operator grows a cluster from two members, with the same rests and the same limit.

**Test.** `bugs/scripts/simulated_cluster_grows_too_slowly.py` runs that seed. Any change to the servers can change what a seed does, so its passing proves little. `lone_stores::a_lone_store_waits_to_be_dialled_only_at_its_first_start` checks the wait.

**Tried and failed.** Letting the operator skip some rests passed the seed, but loosened the test, and was undone. A shorter wait was not built: a member on an old disk would then confirm writes before its cluster has dialled it again.

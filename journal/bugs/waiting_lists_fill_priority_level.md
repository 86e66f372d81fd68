# Waiting lists fill priority level

Status: fixed.

**Found by** a model tester of the connectors to Kubernetes.

**How it showed.** At ten small lists a second, a cache that uses 5% of a core refuses 55 to 59 of 200, and the median wait is 9 s. kube-apiserver serves all under the same level, in 20 ms. It takes plain use (only the API, and a priority level with `borrowingLimitPercent`).

**Cause,** with the lines of e512f444. crates/gateway/src/gateway/dispatch.rs (`try_memory`) calls `admit` before the barrier, so each list holds ten seats (flow_control/mod.rs:34) while it only waits for a bookmark. Those in the queue share no proof.

**Fix.** With only the API, a list takes its seats once it has its state, which is after its review and its proof.

**Cost.** A list that the level refuses has already cost a review and a share of a proof.

**Test.** `TestManagedClusterListsBesideItsWatch` ("a list that waits for its proof has no seat"), which fails without the fix, and
`bugs/scripts/waiting_lists_fill_priority_level.py`.

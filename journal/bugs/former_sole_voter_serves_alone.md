# A former sole voter serves alone while nobody can reach it

Status: open.

A store that grew from one member can lose writes if that member starts from an old or empty disk with its first `--members` while the others cannot reach it.

**Found by** a model tester of the known issues.

**How it showed.** The store grew from one member, whose `--members` still names only itself. It came back with an old or an empty disk while the others were paused, and confirmed a write that the cluster never got. With the empty disk it went on alone for good.

**Cause.** Two runs look the same to that member. In one, a lone store restarts or boots for the first time. In the other it has grown since, and the others cannot be heard. Disk, flags and silence are equal, and the first run must serve.

**Fix.** Only the part that can be told apart. A member that founded a cluster alone now stops, and keeps its data, once a cluster that lists it reaches it. One with an old disk already stopped. The cases `old-paused` and `empty-paused` of the script still lose the write.

**Test.** `forks::a_member_that_founded_a_cluster_of_its_own_stops_when_its_cluster_reaches_it` in `crates/consensus/tests/cluster` failed without the change. The script is `bugs/scripts/former_sole_voter_serves_alone.py`.

**Cost.** None.

**Tried and failed.** Nothing was built. Refusing `member add` until the sole voter's `--members` names the newcomer would pass the script, but a member that is started with its first command line, as there, would fork all the same. It would also make every lone store restart before it can grow.

# A cache leaves its store for an empty cluster at former addresses

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** All members had moved, and the old machines came up empty. At the next rolling restart a consistent list had no pods.

**Cause.** Only configured addresses voted, even those known to have left the cluster.

**Fix.** A running cache counts the voters that it knows, and no longer the addresses in `--upstream`. An address whose member has left has no vote, and a known member stands in for one that leads to a stray. [The argument](../trust.md).

**Test.** `moving_members::a_cache_that_is_a_second_late_learns_of_a_move_and_ignores_its_former_addresses`.

**Cost.** After a restore at other addresses than the members', caches have to be restarted.

**Tried and failed.** Nothing.

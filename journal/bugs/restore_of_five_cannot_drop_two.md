# A restored store of five could not remove two lost members

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** Three of five members were started after a restore. One removal succeeded, and the other failed for good, while `/readyz` went on advising it. Nothing served, and an overrule was refused.

**Cause.** After the first removal the two that ran got their votes, and the store waited for a fourth copy. `member remove` went on at a waiting member only if that listed exactly one voter.

**Fix.** It goes on if the member lists any learner. The member itself decides whether it can take the removal.

The same tester found that the manual promised service once two of three hold the data, although copying begins only when every member has started or been removed. The wait is right, and the manual now says so.
The restored disk could be an old copy of itself, and then an absent member may hold writes that a running, empty one knows nothing of.

**Test.** `a_restored_cluster_of_five_serves_once_two_lost_members_are_removed` in `crates/tidemark/tests/cluster/store` failed without the fix. The script is `bugs/scripts/restore_of_five_cannot_drop_two.py`.

**Cost.** None.

**Tried and failed.** Nothing.

# A lagging member still vouched for a rollback that no replay showed

Status: fixed.

**Found by** reading [the first fix](lagging_member_vouches_for_rollback.md), and by a model tester of it. 0.7.0 has it too.

**How it showed.** As there, two members go back to older disks and a lagging third keeps running. The cache went on listing the lost write, with no alarm, in five cases.

| Case | Cause |
| --- | --- |
| The lost write came with the copy | With no events to replay, the member passed |
| etcd had compacted it | Likewise |
| etcd had gone 20,000 revisions further | Likewise |
| The feed had moved to the lagging member | It waited there for a future revision, and then brought the new history's events, which were what was compared |
| The older disks reached the same term again | Nothing was compared |

**Fix.** `members/rollback.rs` has three rules.

1. The feed opens only after a linearizable read on its connection, and a probe after that. So its member has all that the cache holds, and no loss leaves that member answering.
2. The check runs after an election, after the feed has left a member, and after 750 ms with no believed probe. Without an election, an answer from the feed's own member settles it. A feed that may still bring lost events is shut out first.
3. With no events to compare, the member must have had the cache's revision at an earlier probe, or have had no event since one, or another run that had it must answer. Otherwise the whole state is compared, as after a restart of all of etcd.

A page of a copy can hold a write that the feed never had, which [takes a rule of its own](finished_copy_keeps_lost_write.md).

**Test.** `crates/tidemark/tests/cluster/lagging_etcd.rs`, `bugs/scripts/lagging_member_vouches_for_copied_write.py`, and the cases `compacted`, `distant` and `feed` of the first script.

**Cost.** One read for each opening of the feed, which now also reopens after each election. A probe after a move of the feed may wait for one replay, about 100 ms.
On a quiet etcd that is often compacted to its head, rule 3 compares whole states: a tester counted 28 times in 112 faults of single members, with three caches, and no relist.

**What was rejected.** Comparing the state whenever no events are left would do so at every election on a quiet etcd. Shutting the feed out after every silence would keep it from ever opening on a starved one.

# A copy that waited for its feed kept a lost write

Status: fixed.

**Found by** a model tester of [the rules for a lagging member](lagging_member_vouches_for_copied_write.md). By reading, 0.7.0 has it too.

**How it showed.** The last page of a copy held a write that a slow feed had not brought yet. Two members then went back to older disks, and a lagging third kept running. The feed brought the new history, and lists showed the lost pod for good.

**Cause.** Only the feed's events are compared. A check for an election came with the last page, which is too early, and would only have had the copy compared after it was served.

**Fix.** Once the feed has passed every page, the cache has a probe answered. If etcd has been silent or held an election since the copy began, and the term has changed or a member's old connection is broken, it copies again. A giver checks the same before it passes pages on.

**Test.** `a_page_with_a_write_that_was_lost_before_the_feed_had_it_is_never_served`, and `bugs/scripts/finished_copy_keeps_lost_write.py`.

**Cost.** One probe at the end of a copy, beside the replay of its changes. An election during a copy, with writes, makes the cache copy again.

**What was rejected.** Starting over after any silence, since a storm has those all the time.

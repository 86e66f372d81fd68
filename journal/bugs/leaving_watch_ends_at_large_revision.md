# A watch that left during a backlog ended at a large revision

Status: fixed.

**Found by** a model tester of [the fix for deadlines](deadline_ends_watch_inside_revision.md). 0.7.0 has it too.

**How it showed.** A cache that was cut off, or a timeout, ended a watch at a revision of several events that filled more than two chunks. The resume got 410.

**Cause.** A leaving watch reads on up to the goal of its last read. The read of a revision's last chunk aims no further than that revision. The unit tests hid this, since all their reads had the same goal.

**Fix.** It reads on up to the highest goal so far.

**Test.** `a_watch_that_leaves_inside_a_revision_of_several_chunks_reads_on_past_it`, and the script with its two cases.

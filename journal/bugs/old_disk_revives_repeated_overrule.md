# A founder's old disk revives an overrule that was made twice and given up

Status: fixed.

**Found by** a model tester of this release's fixes. It is no regression: 0.4.0 has it too, and commit 0ec231c8, [the fix for a single overrule](old_disk_revives_given_up_overrule.md), left this gap.

**How it showed.** Member 1 was cut off and overruled. It restarted, waited, and was overruled again, as its message advises. Then it was emptied, and rejoined. It later started from a copy from before the emptying. Both healthy members, which had never restarted, moved their data to `aside-*` and joined it. The store served without a write that all three had held. With a lagging member instead, nobody served.

**Cause.** `is_founders_old_disk` in `crates/consensus/src/engine/rivals.rs` ignores the copy only if the overrule that ended the member's own history is the copy's last. So two runs look alike to it: a copy that was overruled twice before the emptying, which must be ignored, and a copy that is overruled again afterwards on purpose, which must be joined.

**Fix.** [Only the operator chooses between histories](../choosing-a-history.md). Members with a write that the copy lacks pause and keep it, however many overrules it holds.

**Test.** `the_old_disk_of_an_emptied_founder_replaces_no_idle_members_data` in `crates/consensus/tests/cluster/resolving.rs`, and `bugs/scripts/old_disk_revives_repeated_overrule.py`. It passes with `CONTROL=1`, which overrules only once.

**Tried and failed.** No fix was built, since it was found after the release's code was frozen. The tester's idea is to ask whether the founders of all overrules since have rejoined, as `must_stop_for_waiting` does. That should still join a new overrule on the copy.

# Members that have restarted join a founder's old disk

Status: fixed.

**Found by** the model that fixed [the case without a restart](old_disk_revives_given_up_overrule.md).

**How it showed.** An overrule was given up: its founder was emptied, and rejoined. The two others were restarted in turn, and nobody wrote. The founder then started from a copy that held the overrule. Both moved their data to `aside-*` and joined it. The store served without a write from before the overrule.

**Cause.** A member remembers only in memory that the founder has rejoined. With no write since, the copy looks like an overrule that still stands.

**Fix.** [Only the operator chooses between histories](../choosing-a-history.md). Members with a write that the copy lacks pause and keep it, whatever they remember of its founder.

**Test.** `the_old_disk_of_an_emptied_founder_replaces_no_idle_members_data` in `crates/consensus/tests/cluster/resolving.rs`, and `bugs/scripts/restarted_members_join_old_disk.py`.

**Tried and failed.** Nothing was built. Saving what was seen would change the `member` file, as for [members that have taken writes](old_disk_stops_restarted_member.md).

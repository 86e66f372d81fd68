# Members that have restarted join a founder's old disk

Status: open.

Never start a member from a copy of its disk that holds an overrule which you have given up.

**Found by** the model that fixed [the case without a restart](old_disk_revives_given_up_overrule.md).

**How it showed.** An overrule was given up: its founder was emptied, and rejoined. The two others were restarted in turn, and nobody wrote. The founder then started from a copy that held the overrule. Both moved their data to `aside-*` and joined it. The store served without a write from before the overrule.

**Cause.** A member remembers only in memory that the founder has rejoined. With no write since, the copy looks like an overrule that still stands.

**Test.** `bugs/scripts/restarted_members_join_old_disk.py`.

**Tried and failed.** Nothing was built. Saving what was seen would change the `member` file, as for [members that have taken writes](old_disk_stops_restarted_member.md).

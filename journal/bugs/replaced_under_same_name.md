# A replacement with its predecessor's name was dialled at the old URL

Status: fixed.

**Found by** a model tester of the store's core.

**How it showed.** After `member replace c c NEW_URL` the new member never served or voted.

**Cause.** The command line's URL for a name outranked the membership's, although it was about a removed member.

**Fix.** The membership remembers its last eight removed members, and a command line's entry that matches one of those is ignored.

**Test.** `replaced_processes::a_new_member_under_an_old_name_is_reached_at_its_own_url` in `crates/consensus/tests/cluster` failed without the fix. The script is `bugs/scripts/replaced_under_same_name.py`.

**Cost.** A member that really moves to its namesake's old URL is dialled there 2.5 s later.

**Tried and failed.** The first version ignored that URL for good: see [member_cannot_move_back](member_cannot_move_back.md).

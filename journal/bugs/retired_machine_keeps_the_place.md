# A retired machine kept its namesake's place

Status: fixed.

**Found by** a model tester of this release's fixes.

**How it showed.** It ran with an empty disk while the real member was down. The others dialled it from then on, even once it was off.

**Cause.** The switch of URL from [member_cannot_move_back](member_cannot_move_back.md) went only one way.

**Fix.** It goes back by the same rule.

**Test.** `replaced_processes::a_member_can_move_to_the_url_of_its_removed_namesake` in `crates/consensus/tests/cluster` failed without the fix. The script is `bugs/scripts/retired_machine_keeps_the_place.py`.

**Cost.** None.

**Tried and failed.** Nothing.

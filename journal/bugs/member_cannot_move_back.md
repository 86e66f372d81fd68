# A member could not move to its removed namesake's URL

Status: fixed.

**Found by** a model tester of this release's fixes.

**How it showed.** After a power cut, the store waited for a member that ran at the URL in every `--members`.

**Cause.** The fix of [replaced_under_same_name](replaced_under_same_name.md) ignored that URL for good.

**Fix.** It is used once the member is silent at the other, and itself gives that URL as its own.

**Test.** `replaced_processes::a_member_can_move_to_the_url_of_its_removed_namesake` in `crates/consensus/tests/cluster` failed without the fix. The script is `bugs/scripts/member_cannot_move_back.py`.

**Cost.** Such a member is dialled 2.5 s later.

**Tried and failed.** Nothing.

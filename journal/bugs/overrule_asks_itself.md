# An overrule asked its own member, and was refused

Status: fixed.

**Found by** a model tester of this release's fixes.

**How it showed.** A removed member's URL led to the survivor under another spelling, and every overrule was refused as a second one.

**Cause.** It left itself out by name only.

**Fix.** It ignores an answer from its own process.

**Test.** `overrules::a_member_that_reaches_itself_at_a_former_url_can_be_overruled` in `crates/consensus/tests/cluster` failed without the fix. The script is `bugs/scripts/overrule_asks_itself.py`.

**Cost.** None.

**Tried and failed.** Nothing.

# An empty member joined an interrupted overrule

Status: fixed.

**Found by** a model tester of this release's fixes.

**How it showed.** It stayed in the abandoned history after the founder had left that, and the store waited for it.

**Cause.** Discovery took the unfinished history when nobody had a leader.

**Fix.** An empty member never takes the history of an unfinished overrule.

**Since then.** A simpler rule has replaced that fix, and its cost. [An overrule is one record](../recovery.md#an-overrule-is-one-record) of the log, so no member is left with an unfinished one.

**Test.** `overrules::after_an_abandoned_overrule_nothing_moves_until_every_voter_is_back` in `crates/consensus/tests/cluster` failed without the fix. The script is `bugs/scripts/empty_member_joins_abandoned_overrule.py`.

**Cost.** None.

**Tried and failed.** Nothing.

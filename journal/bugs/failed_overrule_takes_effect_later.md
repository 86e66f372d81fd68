# An overrule that had failed took effect at the next start

Status: fixed.

**Found by** two model testers of this release.

**How it showed.** The command failed, the missing members came back and confirmed writes, and the next start of the first member made them drop those.

**Cause.** The rename of the snapshot began the new history, several steps before the answer.

**Fix.** An overrule ends nothing until its founder has led the new history. A founder that starts on an unfinished one rejoins the old history.

**Since then.** A simpler rule has replaced that fix, and its cost. [An overrule is one record](../recovery.md#an-overrule-is-one-record) of the log, so no member is left with an unfinished one.

**Test.** `overrules::an_overrule_that_did_not_finish_ends_nothing_later` in `crates/consensus/tests/cluster` failed without the fix. The script is `bugs/scripts/failed_overrule_takes_effect_later.py`.

**Cost.** The command answers once the member serves, a few syncs later than before.

**Tried and failed.** Nothing.

# After an interrupted overrule, an empty member does not bring the store back

Status: fixed.

**Found by** a model tester of this release's fixes.

**How it showed.** All three members ran, and all waited.

**Cause.** No peer has a leader or as long a log, and the founder can rejoin only by giving its own up.

**Fix.** [An overrule is one record](../recovery.md#an-overrule-is-one-record) of the log, written last. Until then the disk is an ordinary one of the old history, with its log.

**Test.** `overrules::an_abandoned_overrule_on_the_longest_log_needs_no_second_one` in `crates/consensus/tests/cluster` failed without the fix. The script is `bugs/scripts/abandoned_overrule_waits_for_empty_member.py`.

**Cost.** None: an overrule writes one snapshot, as before.

**Tried and failed.** Nothing.

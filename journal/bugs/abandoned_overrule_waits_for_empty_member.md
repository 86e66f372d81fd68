# After an interrupted overrule, an empty member does not bring the store back

Status: open.

If you interrupt an overrule on the member with the longest log and start the lost member empty instead, the store stays down until you overrule again.

**Found by** a model tester of this round's fixes.

**How it showed.** All three members ran, and all waited.

**Cause.** No peer has a leader or as long a log, and the founder can rejoin only by giving its own up.

**Fix.** None yet. An overrule that has not finished should be undone with the founder's log kept, which needs the former snapshot to stay on the disk until then.

**Test.** `bugs/scripts/abandoned_overrule_waits_for_empty_member.py` is expected to fail.

**Cost.** None.

**Tried and failed.** Nothing yet.

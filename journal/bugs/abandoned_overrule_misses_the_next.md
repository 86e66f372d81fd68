# The member of an interrupted overrule does not join a later one

Status: open.

If an overrule is interrupted and you then overrule another member, the first must be emptied before it rejoins.

**Found by** a model tester of this round's fixes.

**How it showed.** It returned to a serving store, and waited with that advice.

**Cause.** Its unfinished history is treated as that of a second overrule.

**Fix.** None yet. An overrule that has not finished should be undone with the founder's log kept, which needs the former snapshot to stay on the disk until then.

**Test.** `bugs/scripts/abandoned_overrule_misses_the_next.py` is expected to fail.

**Cost.** None.

**Tried and failed.** Nothing yet.

# An empty member joins an interrupted overrule

Status: open.

A member that starts empty while only the member of an interrupted overrule runs never catches up, and the store waits for it.

**Found by** a model tester of this round's fixes.

**How it showed.** It stayed in the abandoned history after the founder had left that, also across restarts.

**Cause.** Discovery takes the unfinished history when nobody has a leader, and only the founder has a way back from it.

**Fix.** None yet. An overrule that has not finished should be undone with the founder's log kept, which needs the former snapshot to stay on the disk until then.

**Test.** `bugs/scripts/empty_member_joins_abandoned_overrule.py` is expected to fail.

**Cost.** None.

**Tried and failed.** Nothing yet.

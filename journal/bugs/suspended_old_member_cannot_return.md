# A suspended member of 0.7.0 cannot return with that release

Status: open.

**Found by** a model tester, before any release had `member suspend`.

**How it shows.** In a rolling upgrade, the last member of 0.7.0 is stopped and suspended. Started as before, it never gets ready, and its log points to `overrule`. Upgrading it is the remedy, as `tidemark status` says. Nothing is lost.

**Cause.** Suspending removes the member and adds it again. In between, all members are new, so the addition records their protocol as the least.

**Not fixed.** The command and the runbook say to upgrade it. Keeping the old protocol open would need a change of the log's entry for an addition.

**Test.** `bugs/scripts/suspended_old_member_cannot_return.py`, which is expected to fail.

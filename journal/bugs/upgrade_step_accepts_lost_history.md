# Upgrade step accepts lost history

Status: fixed.

**Found by** a model tester of defaults and documented caveats.

**How it showed.** 0.5.0 refuses a client's lost revision with 410. After the changelog's `accept-restore` and the upgrade, the same resume is served: the client keeps `lost` and never gets `new`. It takes an operator's documented step.

**Cause,** with the lines of e512f444. crates/mirror/src/restores/judge.rs:119. An acceptance trusts all revisions, also those below it.

**Fix.** On an etcd that was restored and has no note, an acceptance records [a floor](../restores-of-etcd.md#the-floor) at the present revision. A client whose lost revision is above that, and which stays away until etcd has passed it, still rests on the word of the operator.

**Test.** `TestAnEtcdThatWasRestoredBeforeItsFirstCacheServesRevisionsFromItsAcceptanceOn` in `compat/suite`. The script is `bugs/scripts/upgrade_step_accepts_lost_history.py`.

**Cost.** One relist on such an etcd.

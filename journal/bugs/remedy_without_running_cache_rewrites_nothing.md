# If no cache ran between a restore without the bump and its remedy, a lost version passes as a precondition

Status: open.

**Found by** a model tester of [the new rule for acceptances](../acceptances.md). 0.8.0 has it too.

**How it showed.** etcd was restored without the bump, and then from a new snapshot with it, while the cache was down. No key was rewritten, though the cache's witness held the lost version.

**Cause.** No alarm had been raised, so the second restore looked like any documented one. The comparison stops once the mark is broken, and never reads the witness's keys.

**A way, not tried.** It could read them all the same. A key with another version at a revision that the witness has seen shows that revisions were reused, and would call for the rewrite.

**Test.** `bugs/scripts/remedy_without_running_cache_rewrites_nothing.py`, which is expected to fail.

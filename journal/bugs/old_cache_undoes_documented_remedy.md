# Beside a cache of 0.8.0, a documented restore does not end the alarm

Status: fixed.

**Found by** a model tester of [the new rule for acceptances](../acceptances.md), before its release.

**How it showed.** After the restore all caches went on refusing revisions, and `accept-restore` left the keys as they were.

**Cause.** The older cache wrote the note back without the field that says that only the keys are left to rewrite. The newer one took that for a new alarm.

**Fix.** A cache that has itself seen the bump takes no alarm from an older release's note, and writes the field back.

**Cost.** A cache that starts with no witness just then still takes it for an alarm.

**Test.** `an_older_cache_that_rewrites_the_note_does_not_undo_a_documented_restore`, and `bugs/scripts/old_cache_undoes_documented_remedy.py`.

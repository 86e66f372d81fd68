# Resume across end of override

Status: fixed.

**Found by** a model tester of other testers' leads.

**How it showed.** An informer that listed the other etcd's objects resumes from memory with no 410, and keeps objects that do not exist. It takes an operator's step (`--etcd-servers-overrides` is removed), and the other etcd's revision must be one that this etcd still has.

**Cause.** A kind that came from another etcd was taken to have lain in the cache's etcd all along.

**Fix.** A cache that finds a kind in another etcd notes that in [the note of its floor](../floors.md). The first cache to find it back rewrites the note, and no watch resumes from memory before that write. A cache under another cluster's prefix writes none.

**Test.** `TestGatewayResumesNothingFromBeforeAnOverrideEndedEvenAfterARestart` in `compat/`, and `bugs/scripts/resume_across_end_of_override.py`.

**Cost.** One probe of etcd when a kind's history begins.

**Not built.** Remembering it only in the cache that saw it. A restart of that cache, or a resume at another, would bring the bug back.

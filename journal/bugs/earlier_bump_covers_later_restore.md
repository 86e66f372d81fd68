# The bump of one restore of etcd passed for that of the next

Status: fixed.

**Found by** the model that made caches [notice restores](../restores-of-etcd.md), which wrongly listed all of it as impossible to tell.

**How it showed.** etcd was restored by the manual, took writes, and was backed up before any cache had renewed the note. That backup was later restored without a bump.
A cache that started then trusted it, and served watches from reused revisions.

**Cause.** A restore counted as bumped if the new log began far above the note. That held here too, because of the first restore.

**Fix.** A bump also leaves a gap directly below the new log: those revisions are compacted, and no key was written at one. Before it trusts a bump, a cache now tries a read there,
and looks at the revisions of all keys in the oldest state that etcd has. A cache that finds another's sound note skips this.

**Cost.** After a restore by the manual, requests that name a revision wait for one pass over etcd's keys, without their values. The cache is copying etcd at that time anyway. It was not measured on a large etcd.

**Test.** `TestAnEarlierBumpDoesNotCoverALaterRestoreOfEtcd`, with and without a compaction, and with proper restores as controls.

**What no server can tell.** The gap looks clean if the new log has more entries without a revision than the backup has writes since the bump, or if all of those writes were undone and compacted.
That is [a second restore that repeats the revisions of a first](later_cache_resumes_across_rolled_back_etcd.md), where the proof is.

# A cache that starts after all of etcd's disks were rolled back resumes across that

Status: fixed.

The case of the script is closed by [a floor](../restores-of-etcd.md#the-floor): a starting cache that finds all of etcd's processes replaced refuses every earlier revision. That costs one relist after a restart of all of etcd that no cache has seen.
The test is `TestOnlyARestartOfAllOfEtcdThatNoCacheHasSeenExpiresEarlierRevisions` in `compat/suite`. **Narrower cases are left,** and that section lists them. The rest of this entry describes 0.6.0.

To go back on purpose, [restore etcd by the manual](../../docs/operations-store.md#restoring-etcd).

**Found by** the model that made caches [notice restores](../restores-of-etcd.md). It is what remains of [the same bug for any restore](later_cache_resumes_across_etcd_restore.md).

**How it showed.** etcd was started from an older copy of its disk while no cache ran, and passed the revision of a client. That client resumed on a new cache, kept a lost pod, and never got a new one. kube-apiserver does the same.

**Cause, and why no server can mend it.** Take two runs:

1. etcd writes `kept`, and stops. It starts again, and writes `new1` at revision 4. The client lists at 4. etcd writes `new2` and `new3`.
2. etcd writes `kept`, and stops. Its disk is copied. It starts again and writes `lost` at 4, and the client lists at 4. etcd starts from the copy, and writes `new1`, `new2` and `new3`.

In both, etcd started from the same bytes and took the same writes. So every answer that it can give is the same, its Raft index and term too, and so is the client's request.
A new cache has nothing else. It has to serve the first resume, or every restart of a cache would make all its clients list again. So it serves the second.

The same holds wherever the new state could have come about lawfully: after `--force-new-cluster` on a member that lagged, after two restores whose bumps lead to the same revisions, and after a bump
that is smaller than the number of lost revisions. A running cache that has seen any of the lost writes does notice, and records it for all.

It also holds for a backup that was taken *w* writes after a proper restore, before any cache had renewed the note, and is then restored without a bump. Let the new log have *k* entries that made no revision, beyond its opening ones.
If *k* ≥ *w*, the first restore's own log could have taken the same writes and *k* − *w* such entries, and would show the same keys, note, compaction, revision and index. If *k* < *w* but those writes have left no trace,
so would the first backup with a bump that is larger by *w*. Otherwise [caches notice](earlier_bump_covers_later_restore.md). They allow for three opening entries, as in an etcd of one member.

**Test.** `bugs/scripts/later_cache_resumes_across_rolled_back_etcd.py`, which is expected to fail. With `CONTROL=1` the cache keeps running, and refuses the resume.

**Tried and failed.** Nothing was built. A file with the cache's last mark would help only a cache that restarts on the same disk, and only if that was not rolled back too.

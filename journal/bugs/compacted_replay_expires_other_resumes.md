# Compacted replay expires other resumes

Status: fixed.

**Found by** a model tester of caches in front of kube-apiserver.

**How it showed.** One resume from a revision that etcd has compacted makes the cache stop using kube-apiserver's replay for that kind for good. Other clients, whose changes kube-apiserver and etcd both still have, then get 410. It takes plain use after an ordinary fault (a restart after an outage of 66,000 revisions, and one client with an old revision, such as a watcher without bookmarks).

**Cause,** with the lines of e512f444. crates/cache/src/gateway/shown/past.rs:169 and 288. A quiet kind's watch cache reaches back beyond etcd's compaction, so `link` fails to read the replaced versions at the replay's floor. The whole replay is thrown away and reported as `exhausted` at `through`. follower.rs:423 then sets `replays_from`, and line 520 never asks kube-apiserver again. Only etcd is left, which needs enough waiting readers, and gives none over 130,000 revisions. `wanted_past` takes the lowest wish, so by reading the old client also wins if both wait together.

**Fix.** The cache finds the oldest revision that etcd still has, drops the replay's changes up to there, and uses the rest. If etcd does not answer, nothing is remembered, and the readers ask again.

**Test.** `TestGatewayReplaysAnOutageAfterAClientAskedForWhatIsCompacted` in `compat/`, and `bugs/scripts/compacted_replay_expires_other_resumes.py`.

**Cost.** About twenty reads of one key, in that case only.

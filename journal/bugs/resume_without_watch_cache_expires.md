# Resume without watch cache expires

Status: fixed.

**Found by** a model tester of caches with only the Kubernetes API.

**How it showed.** A resume is held for 16 s and then gets 410, although etcd has its changes. It takes plain use, with a resource that has no watch cache (`--watch-cache-sizes`), and a restart of the cache.

**Cause,** with the lines of e512f444. A replay ends only at a bookmark or a later change (gateway/src/past/segment.rs:108-114), and such a resource has no bookmarks. After four watches of 4 s it is taken for forgotten (lines 59, 93).

**Fix.** If a replay runs to its timeout with neither a bookmark nor a refusal, resumes from before the window are forwarded to kube-apiserver.

**Cost.** The first such resume is still held for about 15 s. A forwarded watch ends every 2 to 10 s, until its client has a revision in the window.

**Test.** `TestManagedClusterListsBesideItsWatch` ("a kind with no watch cache resumes"), which fails without the fix, and
`bugs/scripts/resume_without_watch_cache_expires.py`.

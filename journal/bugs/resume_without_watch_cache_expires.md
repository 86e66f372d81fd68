# Resume without watch cache expires

Status: open.

**Found by** a model tester of caches with only the Kubernetes API.

**How it showed.** A resume is held for 16 s and then gets 410, although etcd has its changes. It takes plain use, with a resource that has no watch cache (`--watch-cache-sizes`), and a restart of the cache.

**Cause,** with the lines of e512f444. A replay ends only at a bookmark or a later change (gateway/src/past/segment.rs:108-114), and such a resource has no bookmarks. After four watches of 4 s it is taken for forgotten (lines 59, 93).

**Fix.** None has been tried.

**Test.** `bugs/scripts/resume_without_watch_cache_expires.py`, which is expected to fail.

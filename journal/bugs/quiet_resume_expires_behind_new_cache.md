# Quiet resume expires behind new cache

Status: fixed.

**Found by** a model tester of the store's core.

**How it showed.** After 110,000 writes of other keys, which is 37 s at the brief's peak, the resume of one unchanged pod gets 410 at an edge and at a chained cache. The full cache that they follow serves the same resume. This is the checker's "needless 410 on a quiet object at a restarted cache". It takes an ordinary fault (a full cache restarts, and an edge or a cache follows it).

**Cause,** with the lines of e512f444. That of `edge_behind_cache_expires_resume`. crates/etcd/src/slices/older.rs:86 fetches only the past of all keys, and crates/etcd/src/refill/measure.rs:18 stops that at 100,000 events. The cache's own clients get a slice from the store (crates/mirror/src/source/full_copy.rs:73).

**Fix.** That of [the resume behind a cache](edge_behind_cache_expires_resume.md).

**Cost.** The same.

**Test.** `behind_a_cache_a_watch_resumes_for_as_long_as_the_store_has_its_events` in `crates/tidemark/tests/cluster/needless_relists.rs`, and `bugs/scripts/quiet_resume_expires_behind_new_cache.py`.

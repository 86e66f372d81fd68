# Edge behind cache expires resume

Status: fixed.

**Found by** a model tester of the store's core.

**How it showed.** With default settings, a node's resume from 65 s ago gets 410 at an edge behind a full cache, and at a chained cache that has just started. The store has the events, and both serve it if they follow the store. It takes plain use, with an edge or a cache that follows caches.

**Cause,** with the lines of e512f444. crates/etcd/src/slices/older.rs:51. A cache that serves slices gives only what its own window reaches. It never asks its upstream for the slice's past.

**Fix.** A cache whose window cannot reach a join asks its upstream for that slice's past, through the table that serves its own clients. It sends those events up to where upstream cut them, and its own after that. A passing failure is answered as "not yet".

**Cost.** Such a join costs the store what it would if the edge followed the store. In front of etcd, which cuts no slices, nothing changes.

**Test.** `behind_a_cache_a_watch_resumes_for_as_long_as_the_store_has_its_events` in `crates/tidemark/tests/cluster/needless_relists.rs`, and `bugs/scripts/edge_behind_cache_expires_resume.py`.

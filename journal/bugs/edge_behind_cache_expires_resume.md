# Edge behind cache expires resume

Status: open.

**Found by** a model tester of the store's core.

**How it showed.** With default settings, a node's resume from 65 s ago gets 410 at an edge behind a full cache, and at a chained cache that has just started. The store has the events, and both serve it if they follow the store. It takes plain use, with an edge or a cache that follows caches.

**Cause,** with the lines of e512f444. crates/etcd/src/slices/older.rs:51. A cache that serves slices gives only what its own window reaches. It never asks its upstream for the slice's past.

**Fix.** None has been tried.

**Test.** `bugs/scripts/edge_behind_cache_expires_resume.py`, which is expected to fail.

# Namespace watch expires at restart

Status: open.

**Found by** a model tester of caches, chains and edges.

**How it showed.** A watch of namespaces gets 410 at a cache that has just started, while a watch of pods resumes from the same revision. It takes an ordinary fault (a cache restarts).

**Cause,** with the lines of e512f444. crates/cache/src/http/namespaces.rs:42 looks only in the window, and never calls `reach_back`. Without periodic bookmarks its clients' revisions are also minutes old.

**Fix.** None has been tried.

**Test.** `bugs/scripts/namespace_watch_expires_at_restart.py`, which is expected to fail.

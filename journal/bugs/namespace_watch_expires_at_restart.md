# Namespace watch expires at restart

Status: fixed.

**Found by** a model tester of caches, chains and edges.

**How it showed.** A watch of namespaces gets 410 at a cache that has just started, while a watch of pods resumes from the same revision. It takes an ordinary fault (a cache restarts).

**Cause,** with the lines of e512f444. crates/cache/src/http/namespaces.rs:42 looks only in the window, and never calls `reach_back`. Without periodic bookmarks its clients' revisions are also minutes old.

**Fix.** Namespaces have no list and watch of their own any more. They are a source like any other, in `crates/mirror/src/source/namespaces/`, so they get the same resume points, least revisions, pages, chunks and bookmarks. An event has the revision of the write that gave the namespace its first object, or took its last.

**Test.** `each_event_has_the_revision_of_its_cause_also_at_a_restarted_cache` in `crates/tidemark/tests/cluster/http_api/namespaces.rs`, and `bugs/scripts/namespace_watch_expires_at_restart.py`.

**Cost.** Each watch of namespaces looks through the events of all objects, ten times a second. A list with a `limit` now comes in pages, whose tokens expire with the window.

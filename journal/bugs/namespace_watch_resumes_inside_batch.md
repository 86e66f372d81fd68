# Namespace watch resumes inside batch

Status: fixed.

**Found by** a model tester of caches, chains and edges.

**How it showed.** A watch of namespaces gives all changes of one poll the same resourceVersion, though they were separate writes, and a resume from it is served, so the client never gets the rest. It takes an ordinary fault (a connection that breaks between two events).

**Cause,** with the lines of e512f444. crates/cache/src/http/namespaces.rs:177 stamps every event with `head.revision`, and line 64 takes a client at revision R to hold all of `in_use(R)`. The module has none of resume_point.rs.

**The same mistake elsewhere.** The ADDED events of its initial state all have that revision too, so a plain `watch=true` that breaks inside the state resumes past the rest (by reading).

**Fix.** Namespaces have no list and watch of their own any more. They are a source like any other, in `crates/mirror/src/source/namespaces/`, so they get the same resume points, least revisions, pages, chunks and bookmarks. An event has the revision of the write that gave the namespace its first object, or took its last.

**Test.** `each_event_has_the_revision_of_its_cause_also_at_a_restarted_cache` in `crates/tidemark/tests/cluster/http_api/namespaces.rs`, and `bugs/scripts/namespace_watch_resumes_inside_batch.py`.

**Cost.** Each watch of namespaces looks through the events of all objects, ten times a second. That [stalled caches](namespace_watchers_stall_cache.md), and is now done once for all. The pages were [taken back](old_cache_repeats_namespaces.md).

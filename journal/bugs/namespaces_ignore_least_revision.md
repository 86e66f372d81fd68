# Namespaces ignore least revision

Status: fixed.

**Found by** a model tester of caches, chains and edges.

**How it showed.** A get, a list and a streamed list of namespaces with `resourceVersion=N` are answered with 200 at a revision below N. It takes plain use, with a revision that the store has not reached (as after a restore).

**Cause,** with the lines of e512f444. crates/cache/src/http/namespaces.rs:46-64 looks at the freshness only for `Exact`, and never at `not_older_than`.

**The same mistake elsewhere.** Its responses have no `Tidemark-Revision`, its idle watch gets no bookmark until it ends (line 139), and a resume from the future gets 504 where 410 is documented (all by reading).

**Fix.** Namespaces have no list and watch of their own any more. They are a source like any other, in `crates/mirror/src/source/namespaces/`, so they get the same resume points, least revisions, pages, chunks and bookmarks. An event has the revision of the write that gave the namespace its first object, or took its last.

**Test.** `no_read_is_answered_from_before_the_revision_that_it_names` in `crates/tidemark/tests/cluster/http_api/namespaces.rs`, and `bugs/scripts/namespaces_ignore_least_revision.py`.

**Cost.** Each watch of namespaces looks through the events of all objects, ten times a second. A list with a `limit` now comes in pages, whose tokens expire with the window.

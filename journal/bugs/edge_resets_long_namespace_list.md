# Edge resets long namespace list

Status: fixed.

**Found by** a model tester of caches, chains and edges.

**How it showed.** Through an edge, every list of namespaces of over 8 MiB ends in a reset of the client's connection. It takes plain use, with over about 41,000 namespaces.

**Cause,** with the lines of e512f444. That body is one chunk (namespaces.rs), and crates/cache/src/http/relay/mod.rs refuses a chunk over `MAX_CHUNK_BYTES`; `pass_back` then aborts the whole connection.

**Fix.** Namespaces have no list and watch of their own any more. They are a source like any other, in `crates/mirror/src/source/namespaces/`, so they get the same resume points, least revisions, pages, chunks and bookmarks. An event has the revision of the write that gave the namespace its first object, or took its last.

**Test.** `a_list_of_over_8_mib_passes_an_edge` in `crates/tidemark/tests/cluster/http_api/namespaces.rs`, and `bugs/scripts/edge_resets_long_namespace_list.py`.

**Cost.** Each watch of namespaces looks through the events of all objects, ten times a second. A list with a `limit` now comes in pages, whose tokens expire with the window.

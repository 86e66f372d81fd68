# Edge resets long namespace list

Status: open.

**Found by** a model tester of caches, chains and edges.

**How it showed.** Through an edge, every list of namespaces of over 8 MiB ends in a reset of the client's connection. It takes plain use, with over about 41,000 namespaces.

**Cause,** with the lines of e512f444. That body is one chunk (namespaces.rs), and crates/cache/src/http/relay/mod.rs refuses a chunk over `MAX_CHUNK_BYTES`; `pass_back` then aborts the whole connection.

**Fix.** None has been tried.

**Test.** `bugs/scripts/edge_resets_long_namespace_list.py`, which is expected to fail.

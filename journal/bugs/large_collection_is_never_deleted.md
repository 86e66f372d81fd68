# A large collection could never be deleted

Status: fixed.

**Found by** a model tester of the clients.

**How it showed.** 52 config maps of 1 MB got 413 at every attempt. On a loaded machine, a request for 20,000 small objects got 504 after 34 s, with most of them left.

**Cause.** The whole list was held, up to 48 MiB, and the whole request had the time limit of one write.

**Fix.** The list is [read in pages](second_deletecollection_stalls_writes.md). The limit of 34 s applies to each page and each object, and only the client's own `timeout` to the whole.

**Test.** `a_collection_of_more_than_a_clients_memory_for_writes_is_deleted` in `crates/tidemark/tests/cluster/own_platform/writes/deletions.rs`. No quick test covers the time limit. In one run by hand on a busy machine, an edge of the debug build deleted 30,000 config maps in 81 s, and kept one that was created meanwhile.

# Unread namespace lists take memory

Status: fixed.

**Found by** a model tester of caches, chains and edges.

**How it showed.** Each unread list of namespaces keeps its own whole body: 300 took over 500 MiB (768 in an earlier run), where 300 lists of config maps of the same length took 32. It takes an ordinary fault (readers that stall), with 10,000 namespaces.

**Cause,** with the lines of e512f444. crates/cache/src/http/namespaces.rs (`list`, `answer`) builds the body in one `Vec` on the connection's thread, with no seat, no turn and no `OpenTransfer`.

**The same mistake elsewhere.** Its watch has no `OpenTransfer` either, and walks all namespaces once a second for each watcher (by reading).

**Narrowed.** Namespaces now [take the usual path of a read](namespace_watch_resumes_inside_batch.md). So a list is written out as its client reads, and all lists of one revision share their objects.

**What was left.** Lists of different revisions each made their own objects, which nothing counted.

**Fix.** `crates/mirror/src/source/namespaces/listed.rs` counts them. While unfinished lists hold over 150,000, a list of a further revision gets 429.

**Test.** `unread_lists_of_different_revisions_are_bounded_and_finished_ones_do_not_count` in `crates/tidemark/tests/cluster/http_api/namespaces.rs`, and `bugs/scripts/unread_namespace_lists_take_memory.py` with its case `revisions`.

**Cost.** With 10,000 namespaces, 16 stalled readers keep others from listing namespaces at that cache until they are dropped. No other kind is affected.

**Not built.** Lists could share objects across revisions. But an object carries its list's revision, so two caches would then give different answers for one revision.

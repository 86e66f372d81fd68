# Unread namespace lists take memory

Status: open.

**Found by** a model tester of caches, chains and edges.

**How it showed.** Each unread list of namespaces keeps its own whole body: 300 took over 500 MiB (768 in an earlier run), where 300 lists of config maps of the same length took 32. It takes an ordinary fault (readers that stall), with 10,000 namespaces.

**Cause,** with the lines of e512f444. crates/cache/src/http/namespaces.rs (`list`, `answer`) builds the body in one `Vec` on the connection's thread, with no seat, no turn and no `OpenTransfer`.

**The same mistake elsewhere.** Its watch has no `OpenTransfer` either, and walks all namespaces once a second for each watcher (by reading).

**Narrowed.** Namespaces now [take the usual path of a read](namespace_watch_resumes_inside_batch.md). So a list is written out as its client reads, and all lists of one revision share their objects.

**What is left,** by reading. Lists of different revisions each make their own objects, which nothing counts.

**Test.** `bugs/scripts/unread_namespace_lists_take_memory.py` lists at one revision, and passes now.

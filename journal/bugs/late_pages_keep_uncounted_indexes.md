# Late pages keep uncounted indexes

Status: open.

**Found by** a model tester of caches, chains and edges.

**How it showed.** 30 second pages of ten pods each, from 30 revisions, took 460 MiB in a cache with `--window-bytes 16MiB` and 20,000 small pods. It takes plain use (clients that page for longer than the window).

**Cause,** with the lines of e512f444. crates/mirror/src/upstream/old_states.rs (`fetch`) counts in `own_bytes` only the versions that differ from the present. Each old state also has a tree and a whole index of its own (about 15 MiB here, growing with objects times labels), which count as nothing, so 64 are kept for 60 s.

**Fix.** None has been tried.

**Test.** `bugs/scripts/late_pages_keep_uncounted_indexes.py`, which is expected to fail.

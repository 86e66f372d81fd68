# Late pages keep uncounted indexes

Status: fixed.

**Found by** a model tester of caches, chains and edges.

**How it showed.** 30 second pages of ten pods each, from 30 revisions, took 460 MiB in a cache with `--window-bytes 16MiB` and 20,000 small pods. It takes plain use (clients that page for longer than the window).

**Cause,** with the lines of e512f444. crates/mirror/src/upstream/old_states.rs (`fetch`) counts in `own_bytes` only the versions that differ from the present. Each old state also has a tree and a whole index of its own (about 15 MiB here, growing with objects times labels), which count as nothing, so 64 are kept for 60 s.

**Fix.** An old state has no index of labels and fields, as a slice has none, and its tree counts. The mechanism stays, since a token is promised to work for as long as the store has its revision.

**Cost.** A late page with a selector scans its range.

**Test.** `the_states_of_late_pages_take_no_memory_for_each_label` in `crates/tidemark/tests/cluster/needless_relists.rs`, and `bugs/scripts/late_pages_keep_uncounted_indexes.py`.

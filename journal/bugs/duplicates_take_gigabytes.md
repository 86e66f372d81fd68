# Duplicates take gigabytes

Status: fixed.

**Found by** a model tester of other testers' leads.

**How it showed.** One node's patch of 240 KB, with 20,000 equal items of a set under a long key, grew the cache by 1.5 GiB before the script killed it.

**Cause.** `find_duplicates` in `schema/violations.rs` made the whole path of every duplicate, and the list was cut only afterwards.

**Fix.** The search stops at 100 duplicates, and each name in a path is cut to 256 characters.

**Test.** `the_paths_of_duplicates_take_little` in `crates/tidemark/tests/cluster/own_platform/writes/budget.rs`, and `bugs/scripts/duplicates_take_gigabytes.py`.

**Cost.** None.

# Unchanged values take gigabytes

Status: fixed.

**Found by** a model tester of other testers' leads.

**How it showed.** After a valid status of 450 KB, a patch that makes one value invalid grows the cache by 1.5 GiB before the script kills it. It takes the same, with a map of maps.

**Cause,** with the lines of e512f444. crates/kube/src/schema/violations.rs:76 (`find_unchanged`) keeps the whole path of every unchanged value as text.

**Fix.** Unchanged values are remembered by their addresses, with no path. The library also makes all its errors at once, each with its whole path, so the worst case is first paid for from the budget of [defaults multiply one write](defaults_multiply_one_write.md). If that is too small, only the first error is reported. If that one is excused, the write gets 413.

**Test.** `the_paths_of_unchanged_and_of_invalid_values_take_little` in `crates/tidemark/tests/cluster/own_platform/writes/budget.rs`, and `bugs/scripts/unchanged_values_take_gigabytes.py`.

**Cost.** The refusal of a large object may name only its first error.

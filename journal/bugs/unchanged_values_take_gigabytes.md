# Unchanged values take gigabytes

Status: open.

**Found by** a model tester of other testers' leads.

**How it showed.** After a valid status of 450 KB, a patch that makes one value invalid grows the cache by 1.5 GiB before the script kills it. It takes the same, with a map of maps.

**Cause,** with the lines of e512f444. crates/kube/src/schema/violations.rs:76 (`find_unchanged`) keeps the whole path of every unchanged value as text.

**Fix.** None has been tried.

**Test.** `bugs/scripts/unchanged_values_take_gigabytes.py`, which is expected to fail.

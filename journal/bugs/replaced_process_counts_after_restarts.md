# A replaced process counted again after the others had restarted

Status: fixed.

**Found by** a model tester of this release's fixes.

**How it showed.** The URL led to the new process, back to the old one after a power cut, and to the new one again. A confirmed write was lost.

**Cause.** Generations were kept in memory only.

**Fix.** They are saved in the `member` file. See [the argument](../recovery.md#two-processes-of-one-member).

**Test.** `replaced_processes::members_that_restart_remember_which_process_is_the_later` in `crates/consensus/tests/cluster` failed without the fix. The script is `bugs/scripts/replaced_process_counts_after_restarts.py`.

**Cost.** Each member writes that file when another starts.

**Tried and failed.** Nothing.

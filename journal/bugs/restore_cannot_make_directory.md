# The manual's restore failed as the service's user

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** Step 1 moved `/var/lib/tidemark` away, and the user `tidemark` could not make it again. `import` found that out only after its whole copy.

**Cause.** The manual lacked a step, and the commands opened the directory last.

**Fix.** The steps for a restore and an import make the directory. Both commands claim it before they read their source.

**Test.** `a_restore_tries_its_directory_before_it_reads_its_source` in `crates/tidemark/tests/cluster/store/unfinished_restores.rs`.

**Cost.** None.

**Tried and failed.** Nothing.

# One large damaged value made every backup fail

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** After a 2.7 MB object was overwritten with 2.6 MB of junk, `backup` failed with "decoded message length too large".

**Cause.** A chunk holds the value and the one that it replaced, and the command's client kept tonic's limit of 4 MiB.

**Fix.** The client takes messages of any size, as those of the other commands that read values do.

**Test.** `a_backup_takes_a_large_damaged_value_with_the_one_that_it_replaced` in `crates/tidemark/tests/cluster/store/backups.rs`.

**Cost.** None.

**Tried and failed.** Nothing.

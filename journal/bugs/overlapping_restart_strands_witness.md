# After an overlapping restart, a cache later reads a stale witness

Status: fixed.

**Found by** a model tester of [the witness](../witness.md), before its release.

**How it showed.** A supervisor once started a cache's successor before the old process had ended. After a later rollback and restart, the cache served a resume from the lost history.

**Cause.** The successor had taken a second file, since the first was locked, and the next start read only the first.

**Fix.** A starting cache judges every file of its address that no process holds.

**Test.** `two_caches_with_one_address_never_share_a_file_and_the_next_reads_both`, and `bugs/scripts/overlapping_restart_strands_witness.py`.

# For two minutes after a restore by the manual, watches from new lists got 410

Status: fixed.

**Found by** a model tester who attacked the fix that had brought it. No release has it.

**How it showed.** After `tidemark restore`, or a restore of etcd with the three flags, a client that listed and then watched on another connection got 410.

**Cause.** [The doubt about unseen revisions](passed_on_reads_cross_noticed_restore.md) followed every restore, also one whose histories share no revision.

**Fix.** It does not if the store names the new history, or if that begins a million revisions or more above the last that the cache saw. A smaller jump was [dealt with later](proper_restore_expires_new_revisions.md).

**Test.** `after_a_restore_that_raised_the_revision_a_new_one_resumes_on_any_connection` in `crates/gateway` failed without the fix. The script is `bugs/scripts/lawful_restore_expires_new_lists.py`.

**Cost.** None known.

**Tried and failed.** Nothing.

**Since 0.6.0,** which works otherwise here, the test is `only_a_bump_as_large_as_the_manuals_is_proper`.

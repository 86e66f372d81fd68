# A watch that is always passed on resumed across a restore that the cache had noticed

Status: fixed.

**Found by** the model that fixed [the same for watches from memory](gateway_resumes_across_noticed_restore.md).

**How it showed.** etcd was restored with no flags. A watch of events from a revision of the old history was served once the new one had passed it.

**Cause.** kube-apiserver knows nothing of the restore, and the cache does not see the revision of a list that it passes on.

**Fix.** After a restore the cache notes each list by its connection, path and selectors (`crates/gateway/src/restore.rs`). A watch from a revision that was used twice is passed on only behind such a list, and otherwise gets 410. Kinds in another store are exempt.

**Test.** `after_a_restore_a_watch_is_passed_on_only_if_its_connection_has_listed_its_objects_since` in `crates/gateway` failed with the fix taken out. The script is `bugs/scripts/passed_on_resume_crosses_restore.py`.

**Cost.** Until etcd has passed the old history, a client that lists and watches on different connections cannot resume such a watch. That includes every WebSocket. [A later fix](passed_on_reads_cross_noticed_restore.md) covers more revisions.

**Tried and failed.** Nothing.

**Since 0.6.0,** which works otherwise here, the test is `nothing_that_goes_on_from_a_revision_is_passed_on_while_revisions_are_in_doubt`.

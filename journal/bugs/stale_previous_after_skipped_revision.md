# A starting cache took a version from before a gap for the previous one

Status: fixed.

**Found by** a model tester of the etcd API.

**How it showed.** A starting cache in front of etcd skipped a mass delete that did not fit its window. A pod that was created again afterwards then showed in reads from before its creation, and watches got false events.

**Cause.** A run of fetched events remembers the last version of each key, and prefers it to the `prev_kv` that etcd sends. It kept that memory when it jumped over revisions.

**Fix.** `Changes::skip_through` drops everything that was read before the gap. Those events lie below the window's floor anyway. All three places that jump use it.

**Test.** `change::a_version_from_before_a_gap_is_never_taken_for_the_previous_one` in `crates/mirror` failed while the jump only noted the revision. The script is `bugs/scripts/stale_previous_after_skipped_revision.py`.

**Cost.** None.

**Tried and failed.** Checking that the remembered version is the direct predecessor was ruled out before it was written: a deletion carries no version to check.

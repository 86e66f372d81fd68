# A starting cache took a version from before a member's snapshot for the previous one

Status: fixed.

**Found by** a model tester who followed up the others' leads.

**How it showed.** A starting cache fetched older events from an etcd member that caught up by snapshot meanwhile. It then showed a deleted pod at past revisions, and sent false events.

**Cause.** A run of fetched events remembers the last version of each key, and prefers it to the `prev_kv` that etcd sends. It kept that memory when it jumped over revisions.

**Fix.** `Changes::skip_through` drops everything that was read before the gap. Those events lie below the window's floor anyway. All three places that jump use it.

**Test.** `change::a_version_from_before_a_gap_is_never_taken_for_the_previous_one` in `crates/mirror` failed while the jump only noted the revision. The script is `bugs/scripts/stale_previous_after_member_catches_up.py`.

**Cost.** None.

**Tried and failed.** Checking that the remembered version is the direct predecessor was ruled out before it was written: a deletion carries no version to check.

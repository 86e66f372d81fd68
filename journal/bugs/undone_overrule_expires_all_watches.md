# If the first history goes on after an overrule, running caches refuse every watch

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** Two of three members went down, the third was overruled, and a cache followed it. That member then lost its disk, and the two returned. The operator started it empty and ran `member disk-lost`, as [the runbook](../../docs/runbook.md#after-a-power-cut) says. The first history went on, and the cache followed it again. From then on every watch from a fresh list got 410, "the store may have been restored since then", at the cache and at an edge, so informers can only keep listing. `status` showed all nodes ready. No history had issued those revisions twice. It showed in 4 of 4 runs, and not without the overrule. A restart of the cache ends it. 0.6.0 does not have it.

It also showed, in one run, with no overrule: the members were started on empty directories and founded by mistake, and then got their own directories back. Undoing a restore in that way is not affected.

**Cause.** [A late fix](restarted_cache_serves_reissued_revision.md) remembers a replaced history as one range, from the start of its oldest timeline to its last revision (`crates/mirror/src/upstream/members/followed.rs:60`). An overrule keeps the earlier timelines, so that range also covers the jump to the clock, which nobody has issued. A founded store's range covers its own first jump likewise. The first history counts on inside that jump, and `reissues` holds until it has made a write for each microsecond between its own start and the overrule. `tidemark resolve` escapes this, since the kept history skips ahead.

**Fix.** A history is remembered only from the revision to which it jumped as it began. Probes already name that, until the store compacts it. [A cache that starts after that](late_cache_refuses_returned_history.md) still has the bug.

**Test.** `a_history_that_outlasts_an_overrule_can_be_watched_again` and `a_history_that_returns_after_a_mistaken_founding_can_be_watched_again` in `crates/tidemark/tests/cluster/store/reissued_revisions.rs`, and `bugs/scripts/undone_overrule_expires_all_watches.py`.

**Cost.** Revisions from before the jump count as issued only if the cache followed the history that issued them.

**What failed.** A first fix asked whether the replaced history came from an overrule of the new one. That left out the mistaken founding.

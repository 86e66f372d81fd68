# A cache that woke from a freeze served under a definition that had been dropped

Status: fixed.

The fix and the tests below have since been replaced by [one record in the feed](../definitions-in-the-feed.md), and the script follows that.

**Found by** a model tester of this release's fixes.

**How it showed.** A cache with the old file was paused while the first new one started. A client listed at it as it woke, resumed at the new one with no 410, and kept a deleted object, in 2 of 2 runs.

**Cause.** The woken cache served on what it last read of the [record of definitions](resume_across_new_definition.md), however old. Its open watches had the same fault.

**Fix.** A look at the record is a lease of 4 s, and others wait 5 s before they drop a meaning or serve under a new one. A cache sends lists, events and bookmarks, and accepts resumes, only at revisions that the store had reached before its lease ended. So stale reads go on in an outage, and anything newer waits for the next look. A cache that finds that it may have been dropped ends those watches and announces itself again, as at its start. A list at an exact revision is judged like a later page, since a cache that is cut off would let its client go on from there.

**Test.** `a_cache_whose_definition_has_been_dropped_hands_out_no_later_revision` and `no_list_begins_at_a_revision_of_another_definition` in `crates/tidemark/tests/cluster/http_api/definitions.rs`. I also ran two caches and an edge with two definitions under random freezes and kills for 270 s, while clients resumed across them. Before the fix 31 resumes crossed in one run, and after it none of 64,000 in three. A tester of this fix then read that the 5 s were counted from before the new meaning was written, so that after a slow write a lease could outlast the drop. They now count from after it (`a_definition_is_dropped_only_after_the_lease_of_a_look_that_missed_the_new_one`).

**Cost.** After a freeze or an outage of over 3 s, the first answer waits for one more round trip. The record is read on the probes' connection, and again every half second while there is no answer, so that it fails only when they do. Each write of a watcher reads the clock once more. The lease needs a clock that runs while the cache is frozen: see [a suspended machine](suspended_cache_crosses_definition.md).

With the store killed or frozen, a full cache and an edge still answer a list with `resourceVersion=0` at once. Unlike 0.4.0 they hold it for 10 s and answer 429 in two cases, which I ran against both releases. One is a cache that was frozen for 4.5 s, and took in a write as it woke with the store away. The other is a cache that has never held an object or been asked for a list. That breaks no promise: the manual says only that such a list states its true revision, and that a cache may refuse in a partition. The changelog lists it as a break.

**Tried and failed.** At first a watch that could not go on ended cleanly, but with no bookmark, which a check of recorded requests caught. It now ends with a 429. I set aside ending the new cache's watches when the dispute returns. The old cache may die before it has told anybody.

**Since 0.6.0,** which works otherwise here, the test is `a_cache_that_was_paused_hands_out_no_later_revision_under_its_old_definition`.

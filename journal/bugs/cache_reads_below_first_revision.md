# A cache answered a read at the revision below a history's first

Status: fixed.

**Found by** a model that checked a record of clients' requests.

**How it showed.** A store began at revision 501, and answered a read at 500 with "compacted". Its caches and edges gave the first state, on both ports. No history had that state at 500, and with `--first-revision 500` an earlier cluster may have had another.

**Cause.** A history begins with an empty revision, so that a watch can start at it. A cache fetches that revision's events and undoes them, and its window then reaches one further back. It does not learn of compactions, and is right to answer for any other compacted revision that it holds.

**Fix.** The answer to a probe names the skipped revision, and a cache refuses reads there. A cache probes before it fetches any past, so it hears of it before the store forgets.

**Test.** `chosen_revisions::no_cache_answers_a_read_at_the_revision_below_the_first`, which failed without the fix.

**Cost.** None. A member of 0.5.0 does not name that revision.

**Tried and failed.** Nothing was built. Keeping the window from reaching back would refuse a watch from the first revision. Telling caches of every compaction would expire pages that they can serve. A cache cannot find the empty revision itself, since an edge sees many.

**Left as it is.** After a restore of etcd with `--bump-revision`, a cache also answers one below the new revision, with the restored state. etcd does not say which revisions it has skipped. With the bump that the manual asks for, no history has issued that one.

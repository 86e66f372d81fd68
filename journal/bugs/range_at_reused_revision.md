# After a restore of etcd, a Range at a reused revision was answered from the new history

Status: fixed.

**Found by** the model that fixed [reads from before the window](old_range_crosses_restore.md), and left this case.

**How it showed.** A client read the first page of a list on a cache's etcd port. etcd was restored with default flags and passed that revision again. The cache had noticed, and still gave the new history's keys as the next page: by Range, RangeStream and Txn, in and outside its prefix.

**Cause.** Only watches asked whether their revision had been used twice. A passed-on read at an old revision even counted as proof that its connection knew the new history.

**Fix.** A read that names such a revision follows the rule for watches. It is answered only on a connection that has read those keys at that revision since the restore, and otherwise gets the compaction error. A cache's own reads of another cache are exempt, since it compares histories itself.

**Test.** `reissued_revisions::such_a_revision_is_served_only_to_a_client_that_is_known_to_have_it_from_the_new_history`, and `bugs/scripts/range_at_reused_revision.py`.

**Cost.** At the revisions that were used twice, a client that changes connection between pages lists again. A read at the revision of the client's own write is refused too. In front of etcd, a passed-on read that names a revision waits while the cache copies again.

**What no cache can tell apart.** A request carries only keys and a revision, so each of these pairs gives the same evidence:

- A cache that starts after the restore gets a read at revision 3. In one run the client has that revision from the present history, and in the other from the lost one. [The two runs in full](later_cache_resumes_across_etcd_restore.md).
- One connection reads a first page at revision 3 of the lost history, and a first page of the same keys at revision 3 of the new one. It then asks for a second page. In one run that goes on with the first list, and in the other with the second.

For keys outside its prefix, the cache does not see the revision of an answer. There a connection's read of the same keys at any reused revision counts. That and the second pair were [fixed later](other_read_vouches_for_old_revision.md).

**Since 0.6.0,** which works otherwise here, the test is `nothing_is_served_from_a_revision_until_the_operator_accepts_the_restore`.

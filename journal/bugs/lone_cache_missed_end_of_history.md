# A cache that missed the last writes before a restore of etcd resumes from them

Status: fixed.

**Found by** the model tester who found [the same in front of kube-apiserver](lagging_cache_resumes_across_noticed_restore.md), by reading. The model that fixed that reproduced it.

**How it showed.** A cache on its own was paused during etcd's last write, after which a client listed at another cache. etcd was restored with no flags, which the cache noticed. Once etcd had passed the client's revision,
its resume was served, and it kept three lost pods. By reading, the etcd port and later pages have the same bound. So has a cache in front of kube-apiserver, for a client that stays away for over two minutes.

**Cause.** The cache doubts the revisions up to the last one that it followed. Nothing tells it how far the lost history went, so above that it knows as little as [a cache that starts later](later_cache_resumes_across_etcd_restore.md).

**Fix.** A cache no longer goes by how far it saw the lost history come. It [refuses every revision](../restores-of-etcd.md) until etcd is restored with a proper bump, or the operator accepts the restore.

**Test.** `bugs/scripts/lone_cache_missed_end_of_history.py`, and `restores::tests::only_a_bump_as_large_as_the_manuals_is_proper` in the mirror.

**Tried and failed.** The mirror's `is_reissued` was made to doubt all revisions for two minutes after a restore, as the gateway does. The script then passed, but `needless_relists::after_a_restore_of_etcd_only_the_new_history_has_old_pages` failed, since a later page of a new list got 410.
By reading, a client that lists and watches on different connections could not watch for those two minutes either, also after a restore that the cache only assumes. A client that stays away for longer would still be served. So it was not kept.

The gateway's rule was tried for the cache's own continue tokens too. Then a list that began after `tidemark restore` could not be continued on another connection, and `gateway_pages_expire_after_restore.py` failed.

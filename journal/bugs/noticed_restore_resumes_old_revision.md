# A cache that had noticed a restore resumed a revision of the old history

Status: fixed.

**Found by** a model tester of the clients and connectors.

**How it showed.** etcd was restored without `--bump-revision`, or wiped, under a running cache, which noticed. A client that had listed before, and was away until the new history had passed its revision, resumed with no error. It kept five pods that were gone.

**Cause.** A cache refused only the revisions below the new history's first, and those above the store's present one. It forgot how far the old history had come.

**Fix.** It remembers that. Up to there, an HTTP watch or a later page is served only on the connection that was sent a list at that revision. An etcd watch is served only if its connection read those keys at the watch's start. In front of kube-apiserver, other watches were passed on, [which was wrong](gateway_resumes_across_noticed_restore.md).

**Test.** `crates/tidemark/tests/cluster/reissued_revisions.rs`.

**Cost.** Until etcd has passed the old history, or the cache restarts, every other resume gets 410. A client that lists and watches on different connections cannot watch until then, except by a streamed list. A restore with the documented flags has none of this.

**Tried and failed.** The first form had two gaps: [any call vouched for a watch](any_call_vouches_for_old_watch.md), and [the first revision was trusted](restore_trusts_first_revision.md). Refusing all those revisions was rejected, since no informer could have watched at all.

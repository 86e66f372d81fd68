# For two minutes after a restore that raises etcd's revision by only a million, watches from new lists get 410

Status: fixed.

**Found by** a model tester of the latest fixes.

**How it showed.** etcd was restored with `--bump-revision 1000000`, `--mark-compacted` and a new token. A cache in front of kube-apiserver answered 410 to each watch from a revision that it had just listed, unless the watch came on the list's connection. That still held after 127 s, and had ended after 169 s.

**Cause.** [The doubt about unseen revisions](passed_on_reads_cross_noticed_restore.md) (7c1b76cf and b0bd6557) brought it, and stays because its bugs were wrong answers. By reading: `Mirror::may_share_revisions` lifts the doubt only if the new history begins a million revisions or more above the last that the cache saw. The bump counts from the snapshot's revision, so this one can fall short.

**Fix.** The two minutes are gone. A bump of a million [proves nothing](../restores-of-etcd.md), so it is refused as no bump is, with an error that names `tidemark accept-restore`. Watches are served as soon as that has run, and at once after a bump of a billion.

**Test.** `bugs/scripts/proper_restore_expires_new_revisions.py` shows the refusal and its end. `restores::tests::only_a_bump_as_large_as_the_manuals_is_proper` has the rule.

**Tried and failed.** [The fix for a bump of a billion](lawful_restore_expires_new_lists.md) was expected to cover it. With that fix its own script passes, and this one failed in both runs. Nothing else was built. A lower bound would only move the fault, and would let a cache that has missed more writes serve a resume from the lost history.

# A resume of a passed-on kind crossed a restore if no namespace had changed since the backup

Status: fixed.

**Found by** a model tester who attacked [an attempt for kinds in another etcd](restore_expires_other_kinds_of_other_etcd.md).

**How it showed.** The only etcd was restored without the manual's flags, while kube-apiserver kept running. A resume of `autoscaling/v1` from a lost revision was served, and missed additions and deletions. A page from before the restore was served too.

**Cause.** The cache took a kind to lie in another etcd if its revision was ahead of the store's and that of the namespaces was not. But each of kube-apiserver's watch caches has a revision of its own, and that of the namespaces had not moved since the backup.

**Fix.** That attempt is undone. Only events, which have no watch cache, are compared.

**Test.** `no_resume_crosses_a_restore_although_only_its_kind_is_ahead_at_kube_apiserver` in `crates/gateway` failed without the fix. The script is `bugs/scripts/quiet_namespaces_let_resume_cross_restore.py`.

**Cost.** The [needless 410](restore_expires_other_kinds_of_other_etcd.md) that the attempt had removed is back.

**Tried and failed.** Nothing.

**Since 0.6.0,** which works otherwise here, the test is `nothing_that_goes_on_from_a_revision_is_passed_on_while_revisions_are_in_doubt`.

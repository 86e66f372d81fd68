# In front of kube-apiserver, a watch resumed across a restore that the cache had noticed

Status: fixed.

**Found by** a model tester of clients and connectors.

**How it showed.** etcd was restored with no flags. An informer came back once the new history had passed its revision. It resumed, and kept 30 objects that were gone.

**Cause.** The cache [passed such a resume on](noticed_restore_resumes_old_revision.md), since kube-apiserver might have sent the list. But kube-apiserver knows nothing of the restore.

**Fix.** It gets 410, as from a cache on its own. A later page from such a revision is never passed on. Watches that are passed on for any cause [have a rule of their own](passed_on_resume_crosses_restore.md).

**Test.** `TestGatewayKeepsNoRightResumeOrPageAcrossARestoreOfEtcd` in `compat/suite` and `no_resume_or_page_is_left_to_kube_apiserver…` in `crates/gateway` failed without the fix. The script is `bugs/scripts/gateway_resumes_across_noticed_restore.py`.

**Cost.** Until etcd has passed the old history, an informer lists again at each resume, as at a cache on its own. It used to stay with kube-apiserver.

**Tried and failed.** Nothing.

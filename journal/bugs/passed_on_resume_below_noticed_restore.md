# A passed-on resume or later page crossed a restore of etcd that the cache had noticed

Status: fixed.

**Found by** a model tester of the cache in front of Kubernetes.

**How it showed.** etcd was restored with no flags. If the new history had passed a client's revision before the cache noticed, a watch of events resumed from it. A second page with kube-apiserver's own token was served in any case, so one list mixed both histories.

**Cause.** [The rule for passed-on watches](passed_on_resume_crosses_restore.md) covered only the revisions from the first that the cache served of the new history. Nothing looked into kube-apiserver's tokens.

**Fix.** It now covers every revision that may be of the replaced history, and the revision in such a token too. An empty `continue` counts as none, so that such a first page is noted as a list.

**Test.** `TestGatewayPassesOnOnlyTheNewHistorysResumesAndPagesAfterARestoreOfEtcd` in `compat/suite` failed without the fix. The script is `bugs/scripts/passed_on_resume_below_noticed_restore.py`.

**Cost.** After any restore, a passed-on resume or page from before the cache followed the new history gets 410, unless its connection has listed those objects since.

**Tried and failed.** Nothing.

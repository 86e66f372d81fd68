# After a restore, a cache passed no later page on to kube-apiserver

Status: fixed.

**Found by** a model tester of the cache in front of Kubernetes.

**How it showed.** A list that began after `tidemark restore` got 410 for its second page once its revision had left the window, until the cache was restarted.

**Cause.** In any later history, the cache took every token of its own for one of the replaced history.

**Fix.** Only a token with a revision that [may be of that history](passed_on_reads_cross_noticed_restore.md) has expired.

After a restore the cache also does not ask kube-apiserver about revisions that the store has compacted. That is kept on purpose: a kube-apiserver that was not restarted may remember the replaced history, and a 410 is then the only safe answer.

**Test.** `TestGatewayPassesOnOnlyTheNewHistorysResumesAndPagesAfterARestoreOfEtcd` in `compat/suite` failed without the fix. The script is `bugs/scripts/gateway_pages_expire_after_restore.py`.

**Cost.** None known.

**Tried and failed.** Nothing.

# A passed-on resume or later page crossed a restore of etcd that the cache had noticed

Status: fixed.

**Found by** a model tester of the cache in front of Kubernetes.

**How it showed.** etcd was restored with no flags. A watch of events resumed from a revision of the old history, if the new one had passed it before the cache noticed, or if the cache had missed the old one's last writes.
A second page with kube-apiserver's own token was served in any case, so one list mixed both histories.

**Cause.** [The rule for passed-on watches](passed_on_resume_crosses_restore.md) covered only the revisions that the cache had seen in both histories. Nothing looked into kube-apiserver's tokens.

**Fix.** The rule now covers such tokens, and also every lower revision and every one that etcd has not reached. Nobody knows where the old history ended. So for two minutes after clients can be served again it covers all revisions,
and from then on those that etcd has used by that time. An empty `continue` counts as none, so that such a first page is noted as a list.

A client that stays away for longer, with a revision that the cache never saw and that etcd has reached since, was part of [another bug](lone_cache_missed_end_of_history.md).

**Test.** `TestGatewayPassesOnOnlyTheNewHistorysResumesAndPagesAfterARestoreOfEtcd` in `compat/suite` and `right_after_a_restore_that_holds_for_revisions_that_the_cache_never_saw_too` in `crates/gateway` failed without the fix.
The script is `bugs/scripts/passed_on_reads_cross_noticed_restore.py`.

**Cost.** For two minutes after a restore [that may reuse revisions](lawful_restore_expires_new_lists.md), a client that lists and watches on different connections cannot resume a passed-on watch. That includes every WebSocket. The fix also brought [a bug at a cache that is cut off](cut_off_cache_refuses_resumes_after_restore.md), which is fixed.

**Tried and failed.** Only by reading. The cache could note the highest revision that it relays, but it would have to unpack and parse every answer that it passes on. Asking for a list on the connection for good would shut out WebSockets until the cache restarts.

**Since 0.6.0,** which works otherwise here, the test is `nothing_that_goes_on_from_a_revision_is_passed_on_while_revisions_are_in_doubt`.

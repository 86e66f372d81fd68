# After a restore, watches of events that lie in another etcd got 410 for good

Status: fixed.

**Found by** a model tester of the cache in front of Kubernetes. No release has it.

**How it showed.** Events had an etcd of their own, by `--etcd-servers-overrides`. After a real or an assumed restore of the main one, each watch of events from a new list's revision got 410, unless it came on the list's connection.

**Cause.** The cache finds out where a kind lies only if it may serve it from memory, which it never does with events. So it compared their revisions with those of the main etcd. It also did that for any kind on a WebSocket or with impersonation, since it does not parse those requests.

**Fix.** Before it refuses a resume or a page of events, the cache lists one event at kube-apiserver. If that list's revision is not the store's, the request is passed on. The kind is now taken from the path alone.

**Test.** `a_restore_expires_no_resume_of_events_that_lie_in_another_etcd` in `crates/gateway` failed without the fix. The script is `bugs/scripts/restore_expires_events_of_other_etcd.py`.

**Cost.** After a restore, each such request costs two probes and one list of one event.

**Tried and failed.** Nothing.

**Since 0.6.0,** which works otherwise here, the test is `a_cache_that_is_cut_off_keeps_its_last_verdict_on_restores`.

# A proxy held writes for a stray etcd, and the cache confirmed them

Status: fixed.

**Found by** the model that fixed [the same for Tidemark's store](write_behind_proxy_reaches_stray.md).

**How it showed.** HAProxy in `mode http` held the puts that were under way when an etcd member died. It delivered them once that member ran again with `--force-new-cluster`. The cache confirmed 31 puts that the cluster never got. 0.4.0 went on writing to the stray, and lost 2,803.

**Cause.** etcd takes a call whatever run it names, and such a stray has the cluster's id.

**Fix.** A proxy has to end the watch that the cache holds on etcd when that process ends. If the watch has ended between a call and its answer, the client gets `Unavailable`, and treats the outcome as unknown.

**Test.** `strays::a_write_that_a_proxy_delivers_to_a_stray_is_not_confirmed` failed without the fix. The script is `bugs/scripts/proxy_delivers_write_to_stray_etcd.py`.

**Cost.** A write that a stopping etcd member answers in its last moment may get `Unavailable` too. With eight writers and twelve restarts on a busy machine, 23 to 34 writes failed, and 15 to 35 before the fix, in five runs each.

The fix brought [a bug with waiting Lock calls](proxy_reload_fails_granted_lock.md). It covered neither [a proxy over several members](proxy_over_several_etcds_confirms_stray.md) nor [a stray's refusals](stray_etcds_refusal_is_passed_on.md). Each has a fix of its own.

**Tried and failed.** Giving up the connection for clients' calls with the one for probes saves only the calls that come later.

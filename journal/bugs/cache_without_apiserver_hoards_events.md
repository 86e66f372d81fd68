# A cache whose kube-apiserver was down kept every change of etcd

Status: fixed.

**Found by** a model tester of the cache in front of Kubernetes.

**How it showed.** It grew from 97 to 471 MB after 300 MB of writes, and then used a quarter of a core on fetches that failed.

**Cause.** Waiting events were limited only by number, and each was asked for four times a second.

**Fix.** They count against [the kind's budget](cut_off_cache_hoards_events.md). After 32 failed fetches, a kind starts no more until its next tick.

**Test.** `what_waits_for_either_source_is_bounded_in_bytes` in `crates/cache` failed with the fix taken out. The script is `bugs/scripts/cache_without_apiserver_hoards_events.py`.

**Cost.** The kind is listed again after such an outage.

**Tried and failed.** Nothing.

# When a proxy went back to its first etcd member, a granted Lock call failed

Status: fixed.

The fix below is superseded: in front of etcd a cache now [runs the call itself](../locks-in-front-of-etcd.md). The tests remain.

**Found by** a model tester of [the check of who has answered](balancer_leads_writes_to_stray_etcd.md), which caused it. No release has it.

**How it showed.** A Lock waited at a backup member behind HAProxy in `mode http`, and the first member came back healthy. The call failed when its turn came, and its key held the lock until its lease ended.

**Cause.** The check reached the first member, so the grant was withheld. The cache [asks again](proxy_reload_fails_granted_lock.md) for a grant that it cannot trust, but by then it saw only a failure.

**Fix.** It asks again for a withheld grant too, once its probes have noticed the change. [A later fix](balanced_stop_fails_granted_lock.md) covers a grant before that.

**Test.** `bugs/scripts/failback_fails_granted_lock.py`, which takes 9 s, failed without the fix.

**Cost.** None known.

**Tried and failed.** Nothing.

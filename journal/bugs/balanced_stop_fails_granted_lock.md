# Behind a balancer, a Lock call failed that a stopping etcd member had granted

Status: fixed.

The fix below is superseded: in front of etcd a cache now [runs the call itself](../locks-in-front-of-etcd.md). The tests remain.

**Found by** a model tester of [the fix for a proxy that fails back](failback_fails_granted_lock.md), which left it. No release has it.

**How it showed.** A TCP balancer stood before three etcd members. The one with a waiting Lock got SIGTERM, and granted it 1.5 s later. The call failed, and its key held the lock.

**Cause.** The stopping member could not be asked for its cluster's members, so its grant was withheld. The cache asked again only if its probes had noticed a change, but they led to another member.

**Fix.** In front of etcd, the cache asks again for a call's first withheld grant, whatever its probes say. The new answer is checked like any other.

**Test.** `bugs/scripts/balanced_stop_fails_granted_lock.py` failed in 7 of 8 runs without the fix, and in none of 9 with it.

**Cost.** None known.

**Tried and failed.** Nothing.

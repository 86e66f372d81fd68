# Behind a balancer, Observe followed a stray

Status: fixed.

**Found by** a model tester of [the fix for writes behind a balancer](balanced_caches_refuse_writes.md), which took the check away from Observe.

**How it showed.** A cache reached three members through a TCP balancer, and one came back as a cluster of its own. Two of six Observe calls stayed silent with no error, while Leader named the leader.

**Cause.** Observe named no run, so the stray took it. Unlike a watch, it has no first answer whose cluster id could be compared.

**Fix.** Observe is delivered like any other call. It names the trusted run, and is sent again if a server refuses it.
etcd refuses nothing, and left two of six observers silent too. So the cache [asks it for its members](balancer_leads_writes_to_stray_etcd.md) before it sends the call.

**Test.** `balancers::an_observer_does_not_stay_with_a_stray` and `an_observer_does_not_wait_at_a_stray_etcd` failed without the fix. The script is `bugs/scripts/observe_follows_stray.py`.

**Cost.** While no server takes it, Observe now waits up to 10 s before it fails, as other calls do. With etcd it takes one more round trip.

**Tried and failed.** Nothing.

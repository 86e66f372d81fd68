# After a proxy's reload, a Lock without a lease waited behind its own key

Status: fixed.

The fix below is superseded: in front of etcd a cache now [runs the call itself](../locks-in-front-of-etcd.md). The tests remain.

**Found by** a model tester of [the fix that asks for a granted lock again](proxy_reload_fails_granted_lock.md), which caused it.

**How it showed.** A Lock with lease 0 waited at a cache while the HTTP/2 proxy before etcd was reloaded. 15 s after its turn it still waited, and the line had two keys.

**Cause.** etcd grants a new lease for each such call, so the second call made a second key.

**Fix.** In front of etcd, the cache grants the lease of 60 s itself, and names it in the Lock or Campaign.

**Test.** `late_answers::a_lock_without_a_lease_does_not_wait_behind_its_own_key` failed without the fix. The script is `bugs/scripts/reload_doubles_lock_without_lease.py`.

**Cost.** One more round trip to etcd for such a call.

**Tried and failed.** Nothing.

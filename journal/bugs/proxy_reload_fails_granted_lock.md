# After a proxy's reload, a cache fails a Lock that etcd has granted

Status: fixed.

The fix below is superseded: in front of etcd a cache now [runs the call itself](../locks-in-front-of-etcd.md). The tests remain.

**Found by** a model tester of the latest fixes.

**How it showed.** A Lock waited at a cache that reached etcd through HAProxy in `mode http`. HAProxy was reloaded with `-sf`, and etcd ran throughout. When etcd granted the lock, the cache answered with an error. The key stayed, and held the lock on the caller's lease. It showed in 5 of 5 runs. Campaign takes the same path, and was not run.

**Cause.** [The fix for writes that a proxy delivers to a stray](proxy_delivers_write_to_stray_etcd.md) (77978b59) brought it. It took any break of the connection for probes between a call and its answer, such as a GOAWAY, for the end of etcd's process. That fix stays, because the bug that it fixed lost data.

**Fix.** When such an answer is in doubt, the cache sends the Lock or Campaign again, to the etcd that it trusts by then. A key is named after its lease, so etcd finds the first call's key and answers at once. If a stray gave the first answer, the call now waits in the right line.

**Test.** `late_answers::a_lock_that_was_granted_meanwhile_reaches_its_caller` failed without the fix. The script is `bugs/scripts/proxy_reload_fails_granted_lock.py`.

**Cost.** One more call. One that names no lease needed [a further fix](reload_doubles_lock_without_lease.md).

**Tried and failed.** Nothing.

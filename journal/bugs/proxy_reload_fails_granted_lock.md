# After a proxy's reload, a cache fails a Lock that etcd has granted

Status: open.

After the error, call again or revoke the lease.

**Found by** a model tester of the latest fixes.

**How it showed.** A Lock waited at a cache that reached etcd through HAProxy in `mode http`. HAProxy was reloaded with `-sf`, and etcd ran throughout. When etcd granted the lock, the cache answered with an error. The key stayed, and held the lock on the caller's lease. It showed in 5 of 5 runs. Campaign takes the same path, and was not run.

**Cause.** [The fix for writes that a proxy delivers to a stray](proxy_delivers_write_to_stray_etcd.md) (77978b59) brought it. By reading: it takes any break of the connection for probes between a call and its answer, such as a GOAWAY, for the end of etcd's process. That fix stays, because the bug that it fixed lost data.

**Tried and failed.** Nothing was tried: it was found too shortly before the release.

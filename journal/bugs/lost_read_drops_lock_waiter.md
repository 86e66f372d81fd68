# When a member of etcd dies during a forwarded read, a Lock that waits on the same connection loses its place

Status: fixed.

**Found by** a model tester of restores of etcd, forwarded reads and locks.

**How it showed.** A client waited for a lock at a cache, and read 30 MB outside the prefix on the same connection. The member that answered was killed. The cache reset the client's connection, and the waiter's key was deleted. [The manual](../../docs/etcd-api.md#locks-and-elections) says that a waiting call survives the loss of a member. [An earlier bug](late_range_stream_breaks_connection.md) names this case. It showed in 2 of 2 runs, and not if the read had ended. 0.6.0 has it too.

**Cause.** `crates/etcd/src/pass_on.rs:187` aborts the whole connection at any error of upstream's body.

**Fix.** Only the read's stream is reset, with `REFUSED_STREAM`, which gRPC reports as `Unavailable`. A write's answer never gets that code, since it denies any effect. It ends with a status.

**Test.** `etcd_api::chain::a_store_that_dies_inside_a_passed_on_answer_fails_only_that_call`. The script is `bugs/scripts/lost_read_drops_lock_waiter.py`.

**Cost.** A write whose large answer breaks off may read as an internal error. Its outcome was unknown before, too.

**What failed.** Nothing.

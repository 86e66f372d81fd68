# Paused cache lets former writer in

Status: open.

**Found by** a model tester of other testers' leads.

**How it showed.** Two seconds after a name has left the `writers`, its put at the cache's etcd port is confirmed and takes effect. It takes an ordinary fault (a paused cache in front of etcd).

**Cause,** with the lines of e512f444. crates/cache/src/etcd_side.rs:213 judges by the cache's own record, with no proof, and the forwarded write does not depend on it.

**Fix.** None has been tried.

**Test.** `bugs/scripts/paused_cache_lets_former_writer_in.py`, which is expected to fail.

# Paused cache lets former writer in

Status: fixed.

**Found by** a model tester of other testers' leads.

**How it showed.** Two seconds after a name has left the `writers`, its put at the cache's etcd port is confirmed and takes effect. It takes an ordinary fault (a paused cache in front of etcd).

**Cause,** with the lines of e512f444. crates/cache/src/etcd_side.rs:213 judges by the cache's own record, with no proof, and the forwarded write does not depend on it.

**Fix.** The write compares the revision of the record that allowed it, and is judged again if that has changed. [Judging a right with the act](../judging-with-the-act.md) has the rules, their costs and the ideas that lost.

**Cost.** A transaction with compares has room for two operations fewer at etcd.

**Test.** `every_write_under_another_prefix_follows_that_prefixs_latest_record`, and `bugs/scripts/paused_cache_lets_former_writer_in.py`.

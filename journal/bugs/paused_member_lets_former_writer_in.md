# Paused member lets former writer in

Status: fixed.

**Found by** a model tester of writes over HTTP.

**How it showed.** Two seconds after `collections apply` has confirmed that a name is no longer a writer, that name's put at a member that was paused is confirmed and takes effect. It takes an ordinary fault (a paused member).

**Cause,** with the lines of e512f444. crates/etcd/src/kv/write.rs:82 with crates/store/src/service.rs:144: the member judges by its own view, with no barrier, and nothing in the proposal depends on the record.

**The same mistake elsewhere.** By reading, any lagging follower; a lagging cache in front of etcd (etcd_side.rs:213); locks, elections and lease revocations.

**Fix.** The write compares the revision of the record that allowed it, and is judged again if that has changed. [Judging a right with the act](../judging-with-the-act.md) has the rules, their costs and the ideas that lost.

**Test.** `a_member_that_lags_lets_no_former_writer_in`, and `bugs/scripts/paused_member_lets_former_writer_in.py`.

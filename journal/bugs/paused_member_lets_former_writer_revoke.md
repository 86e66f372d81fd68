# Paused member lets former writer revoke

Status: fixed.

**Found by** a model tester of other testers' leads.

**How it showed.** Two seconds after a name has left the `writers`, its revocation of a lease deletes that collection's object. It takes an ordinary fault (a paused member).

**Cause,** with the lines of e512f444. crates/etcd/src/lease.rs:64 takes `closed_collections` (crates/etcd/src/writers.rs:92) from the member's own view.

**Fix.** The revocation compares the revisions of all records as it is applied, and is judged again if one has changed. [Judging a right with the act](../judging-with-the-act.md) has the rules, their costs and the ideas that lost.

**Test.** `a_member_that_lags_lets_no_former_writer_in`, and `bugs/scripts/paused_member_lets_former_writer_revoke.py`.

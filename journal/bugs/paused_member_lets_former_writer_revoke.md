# Paused member lets former writer revoke

Status: open.

**Found by** a model tester of other testers' leads.

**How it showed.** Two seconds after a name has left the `writers`, its revocation of a lease deletes that collection's object. It takes an ordinary fault (a paused member).

**Cause,** with the lines of e512f444. crates/etcd/src/lease.rs:64 takes `closed_collections` (crates/etcd/src/writers.rs:92) from the member's own view.

**Fix.** None has been tried.

**Test.** `bugs/scripts/paused_member_lets_former_writer_revoke.py`, which is expected to fail.

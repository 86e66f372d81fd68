# Starting member lets writer delete record

Status: fixed.

**Found by** a model tester of rights and guards.

**How it showed.** A member that is still loading judges a DeleteRange by its own empty state, finds no record in it, and passes the call on with a member's rights; so a plain writer deletes `/registry/tidemark%collections`, every `writers` list and declared kind goes with it, and that writer then writes a guarded task. It takes an ordinary fault (a member restarts), and a plain writer's deletion of a range in that moment.

**Cause,** with the lines of e512f444. crates/etcd/src/call.rs:195-201 takes any view with `has_state`, and a starting member's empty one has it; crates/etcd/src/records.rs:91-117 then sees no guarded key in the range. The member that takes the call skips the check for members (records.rs:66-69, "A member passes on what it has authorized itself"). Unlike `writer` and `spares_secrets`, the caller's rank does not travel in `Route`.

**The same mistake elsewhere.** By reading: a member that lags or is set aside and lacks a new record; a cache whose store trusts it as an administrator (no TLS, or etcd) for the records of other prefixes.

**Fix.** The first caller's rights travel with the call, and the member that proposes it judges by those. [Judging a right with the act](../judging-with-the-act.md) has the rules, their costs and the ideas that lost.

**Test.** `what_a_member_passes_on_is_judged_by_its_first_caller`, and `bugs/scripts/starting_member_lets_writer_delete_record.py`.

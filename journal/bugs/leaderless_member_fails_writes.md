# A write that goes straight to a member without a leader fails at once

Status: fixed.

**Found by** a model tester of clients and connectors.

**How it showed.** [The manual](../../docs/etcd-api.md#writes-during-a-restart) says that Tidemark retries a write that certainly had no effect, and that a write waits up to 10 s for a member.
Two of three members were down for about 8 s. etcdctl sent a put to the third, 2 s before they started again. It failed after 0.1 s with `etcdserver: no leader`, in 3 runs of 3, and had not asked for `hasleader`.
The same put through a cache waited and succeeded, in 3 runs of 3. Nothing is lost. 0.6.0 has it too.

**Cause.** After three election timeouts without a leader, `refusal` (`crates/consensus/src/engine/proposals.rs:160`) refuses every proposal, so that "callers had better try another member". A cache does.
But etcd's Go client repeats no write after those words. By reading, a client with all three addresses therefore loses a third of its writes for as long as one member is cut off from the others.
A stalled member answers with `referral()`, after which that client does try its next endpoint.

**Fix.** A client's write waits up to 10 s until the member knows a leader (`crates/etcd/src/leaderless.rs`). etcd's Go client waits only 0.1 s, and is then referred to its next endpoint, which it does 100 times.
So it gets through an outage of about 10 s with one address, and past a member that is cut off with several. Caches, and calls with `hasleader`, are still refused at once.

**Rejected, by reasoning.** A referral with no wait uses up those attempts in 2.5 s. A long wait for all makes a third of a Go client's writes take 10 s while one member is cut off.

**Test.** `a_write_at_a_member_without_a_leader_waits_for_one_or_is_referred`, and `bugs/scripts/leaderless_member_fails_writes.py`.

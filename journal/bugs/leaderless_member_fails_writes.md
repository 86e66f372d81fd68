# A write that goes straight to a member without a leader fails at once

Status: open.

**Found by** a model tester of clients and connectors.

**How it showed.** [The manual](../../docs/etcd-api.md#writes-during-a-restart) says that Tidemark retries a write that certainly had no effect, and that a write waits up to 10 s for a member.
Two of three members were down for about 8 s. etcdctl sent a put to the third, 2 s before they started again. It failed after 0.1 s with `etcdserver: no leader`, in 3 runs of 3, and had not asked for `hasleader`.
The same put through a cache waited and succeeded, in 3 runs of 3. Nothing is lost. 0.6.0 has it too.

**Cause.** After three election timeouts without a leader, `refusal` (`crates/consensus/src/engine/proposals.rs:160`) refuses every proposal, so that "callers had better try another member". A cache does.
But etcd's Go client repeats no write after those words. By reading, a client with all three addresses therefore loses a third of its writes for as long as one member is cut off from the others.
A stalled member answers with `referral()`, after which that client does try its next endpoint.

**Test.** `bugs/scripts/leaderless_member_fails_writes.py`.

# After the upgrade, an idle store refuses part of one client's burst of puts

Status: fixed.

**Found by** a model tester of the operator's tools and upgrades. 0.6.0 does not have it.

**How it showed.** etcd's Go client began 3,000 puts of 60,000 bytes together. A member refused 1,779 with `too many requests`, a cache 1,740, and a cache in front of etcd 1,771. Of 5,000 puts of 20,000 bytes, 1,229 failed. That client repeats no write. 0.6.0 took them all. Of 1,500 puts, 244 failed at 60,000 bytes, but none at 70,000, and none at etcd. The changelog of 0.7.0 names only the limit on unread answers, and for writes over etcd v3 it says "None with etcd's clients".

**Cause.** `hold_message` (`crates/etcd/src/grpc/reader.rs:201`) charges a message of up to 64 KiB to its connection from its first frame until the ping is acknowledged, and refuses beyond 64 MiB. gRPC's Go library sends each stream's first frame before any stream's second, so the whole burst counts at once. Larger messages wait for room instead. [The fix that added this](unfinished_messages_fill_member.md) notes the cost, but the changelog gives no step. A message that does not fit could wait in the budget for large ones.

**Fix.** A message that its connection has no room for waits in the budget for large ones, before any more of it is read. Its place there, or in its connection, lasts until the ping is acknowledged.
No bound has grown: a small message now has the two that a large one has, and its connection's 64 MiB besides.

**Test.** `a_burst_that_overfills_its_connection_takes_turns_in_the_budget` in `crates/etcd/src/grpc/reader.rs`, and `bugs/scripts/burst_of_puts_is_refused.py`.

**What is left.** A message that waits still arrives, since a stream's first window is 256 KiB, and counts as unread input. So by arithmetic a burst of over 192 MiB on one connection still loses some streams.
To close the connection's window would hold up its lease renewals, and the first frames could fill it for good.

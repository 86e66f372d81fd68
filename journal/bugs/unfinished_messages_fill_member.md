# Unfinished messages filled a member's memory

Status: fixed.

**Found by** a model tester of servers under rude clients.

**How it showed.** Incomplete gRPC messages of up to 64 KiB count against nothing, and on a streaming call have no deadline: two connections held 1.67 GB of a member (835 MB each). With messages of 66,000 bytes, it is 390 MiB. It takes bad input from a client that may read.

**Cause,** with the lines of e512f444. crates/etcd/src/grpc/reader.rs, `take`, copies the bytes into `partial`, which the connection counts as read. `next_as_sent` claims memory only above `UNMETERED_BYTES`, and `next`, unlike `only`, has no timeout. That is multiplied by 10,000 streams.

**The same mistake elsewhere.** Unary calls for 20 s, and a cache's etcd port; `Call::reply` (call.rs) does not count answers up to `UNMETERED_BYTES` (by reading).

**Fix.** A message that has not arrived whole counts against [its connection's 64 MiB](repeated_headers_multiply_memory.md), unless the budget for large ones has it. On any call it must be complete within 20 s.

**Test.** `incomplete_messages_count_against_their_connection_and_have_a_deadline` in `crates/etcd/src/grpc/reader.rs`, and the script.

**Cost.** A client that interleaves over a thousand messages of 64 KiB on one connection gets `too many requests` for some.

**Tried and failed.** Only by reasoning: the shared budget for all sizes. Large writes could then crowd out ordinary ones.

# A client that sent writes and read nothing filled a server's memory

Status: fixed.

**Found by** a model tester of locks, writes and watches over etcd v3.

**How it showed.** One client sent 9,000 puts of 60,000 bytes on each of three connections, and acknowledged no ping. An empty member grew from 50 to about 1,860 MiB within 8 s, in 3 of 3 runs. In one run a cache grew to 2,187 MiB. [The manual](../../docs/deployment.md#sizing) says that a member needs 1 GB beyond its data. It does not show if the client acknowledges pings. Before writes waited for a ping, the member reached 71 MiB.

**Cause.** `Call::request` and `encoded_request` (`crates/etcd/src/call.rs:167` and `:174`) hold the whole request for up to 45 s while they wait for the acknowledgement. No budget counts it then: a message of up to 64 KiB is not metered (`UNMETERED_BYTES` in `crates/etcd/src/grpc/reader.rs`), its connection counts it only while it is incomplete, and the queues for writes come later. Only the 10,000 streams of each connection bound it. The tests in `crowds.rs` send `tidemark-hops`, and so skip this wait.

**Fix.** A request that waits for its ping counts against [its connection's 64 MiB](unfinished_messages_fill_member.md), like an incomplete one. Further ones are refused before they take effect.

**Test.** The script, which `.ci/run` runs.

**Cost.** None measured.

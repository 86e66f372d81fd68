# A forwarded RangeStream that ran out of time broke its client's connection

Status: fixed.

**Found by** a model tester of the etcd API.

**How it showed.** When a forwarded RangeStream reaches its `grpc-timeout`, the cache resets the client's whole TCP connection, so a Lock that waited on it fails and loses its place; it took 2 or 3 tries. It takes plain use (a forwarded RangeStream that misses its deadline).

**Cause,** with the lines of e512f444. crates/etcd/src/pass_on.rs:181 takes any error of upstream's body for the loss of upstream, and calls `connection.abort()`. The deadline is passed on, so etcd resets the stream at that time, and the copying task waits on `body.frame()` without noticing that its own client's stream has ended already.

**The same mistake elsewhere.** Everything that is piped: Snapshot, and large Ranges and Txns whose deadline falls inside the transfer (by reading). A real loss of a member during one such read also takes the waiting locks on that connection with it.

**Fix.** A cache now reads each message of such a stream before it passes it on, [to judge its header](range_stream_read_is_rolled_back.md). So no message is ever left half sent, and an error ends only its own stream.

**Test.** The script, which `.ci/run` runs.

**Cost.** The cache decodes and encodes those messages.

**What failed.** Nothing. A large forwarded Range took [a fix of its own](lost_read_drops_lock_waiter.md).

# Eight paused readers of a forwarded RangeStream take 1.5 GiB of a cache's memory

Status: fixed.

**Found by** a model tester of restores of etcd, forwarded reads and locks.

**How it showed.** etcd held 5,000 small keys outside the prefix, and after them 100 values of 1 MB. Eight clients began to read them through a cache, and paused. The cache grew by about 1,570 MiB, while it counted 80 MiB against its budget. [The manual](../../docs/limits.md) gives RangeStreams 2 GiB, and one client a quarter of that. It showed in 3 of 3 runs, and not with Range. 0.6.0 does not have it.

**Cause.** Since 0f6608b2, `crates/etcd/src/pass_on.rs:149` decodes each message whole, with no limit, and `crates/etcd/src/kv/range_stream.rs:157` encodes a second copy. The stream is still counted as 10 MiB, though etcd's messages can be far larger.

**Fix.** The cache reads upstream's message field by field, and sends its keys on in messages of about 128 KiB (`crates/etcd/src/kv/range_stream/pieces.rs`). The header is still judged first, and travels with the last keys.

**Test.** `etcd_api::forwarded::a_large_message_of_a_forwarded_range_stream_is_passed_on_in_pieces_as_it_arrives`. The script is `bugs/scripts/forwarded_range_streams_fill_memory.py`.

**Cost.** A client gets more, and smaller, messages than etcd sent.

**What failed.** Nothing.

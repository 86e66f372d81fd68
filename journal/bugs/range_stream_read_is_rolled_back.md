# Range stream read is rolled back

Status: fixed.

**Found by** a model tester of the faults that the journal had recorded.

**How it showed.** A cache serves a key by a forwarded RangeStream, and after a rollback answers a consistent read at a lower revision without it. With Range it refuses. It takes a rare coincidence: the store goes back to an older disk within a probe's period of the read.

**Cause,** with the lines of e512f444. crates/etcd/src/pass_on.rs:162 `pipe_into`: the header comes in the last message, and only the first is given to the guard (delivery.rs:167).

**Fix.** A forwarded RangeStream is relayed message by message, and the cache judges each header before its client gets that message.

**Test.** `etcd_api::late_calls::an_older_disk_that_lacks_only_what_a_range_stream_has_shown_is_not_read`. The script is `bugs/scripts/range_stream_read_is_rolled_back.py`.

**Cost.** The cache decodes and encodes those messages, where it used to copy bytes. That was not measured.

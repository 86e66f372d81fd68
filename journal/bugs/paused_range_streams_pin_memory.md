# Paused RangeStreams kept alive what the history had freed

Status: fixed.

**Found by** a model that read the code.

**How it showed.** A client opened a RangeStream and left it unread, while its keys were overwritten. The old values stayed in memory for up to 5 minutes, beyond `--history-bytes`.

**Cause.** A stream holds a snapshot of the whole store, and only its buffers were counted.

**Fix.** While the history reaches back to the stream's revision, it counts those values. Once it has freed 16 MiB of later events, a stream that is paused for 10 s ends as compacted.

**Test.** `a_paused_range_stream_does_not_keep_what_the_history_has_freed` in `crates/etcd/tests/front/reads.rs`.

**Cost.** Such a reader must list again. One that keeps reading, however slowly, still keeps its snapshot for 5 minutes, as any large response does.

**Tried and failed.** Ending every stream 10 s after its revision had left the history. That [cut off steady readers](steady_range_stream_expires_at_cache.md), and [did so inside a message](range_stream_ends_inside_message.md).

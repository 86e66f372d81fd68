# Paused RangeStreams kept alive what the history had freed

Status: fixed.

**Found by** a model that read the code.

**How it showed.** A client opened a RangeStream and left it unread, while its keys were overwritten. The old values stayed in memory for up to 5 minutes, beyond `--history-bytes`.

**Cause.** A stream holds a snapshot of the whole store, and only its buffers were counted.

**Fix.** While the history reaches back to the stream's revision, it counts those values. Once it does not, the stream has 10 s, and then ends as compacted.

**Test.** `a_paused_range_stream_does_not_keep_what_the_history_has_freed` in `crates/etcd/tests/front/reads.rs`.

**Cost.** A reader that is slower than the history is long must list again.

**Tried and failed.** Nothing.

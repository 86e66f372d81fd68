# A RangeStream was ended inside a message

Status: fixed.

**Found by** a model tester who attacked [the fix for paused streams](paused_range_streams_pin_memory.md).

**How it showed.** With large values, the status followed half a message, which Go's client reports as `Internal`.

**Cause.** The sender was cancelled wherever it waited. The limit of 5 minutes did the same.

**Fix.** In both cases it drops its snapshot at once, finishes the message, and then sends the status.

**Test.** `a_paused_range_stream_does_not_keep_what_the_history_has_freed` in `crates/etcd/tests/front/reads.rs`.

**Cost.** None.

**Tried and failed.** Nothing.

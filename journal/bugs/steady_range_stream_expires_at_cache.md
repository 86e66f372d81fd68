# A RangeStream that was being read ended with the cache's window

Status: fixed.

**Found by** a model tester who attacked [the fix for paused streams](paused_range_streams_pin_memory.md).

**How it showed.** A steady reader was told "compacted" 10 s after the window had passed its revision, although almost nothing had been written.

**Cause.** The rule looked neither at the reader nor at how much the stream kept alive.

**Fix.** It ends only a stream that is paused, and only once 16 MiB of later events have been freed.

**Test.** `a_range_stream_outlasts_the_history_if_it_is_read_or_little_was_written` in `crates/etcd/tests/front/reads.rs`.

**Cost.** None.

**Tried and failed.** Nothing.

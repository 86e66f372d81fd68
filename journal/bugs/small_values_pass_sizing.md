# With small values, a cache took a tenth more memory than the sizing rule gives

Status: fixed.

**Found by** a fault check of 0.4.0, which allows a tenth, and now failed in 2 of 5 runs.

**How it showed.** With 400,000 keys of 16 bytes and a full window, the rule gives 1,190 MiB. The cache peaked at 1,293 to 1,336 MiB, and 0.4.0 at 1,270 and 1,281.

**Cause.** An event was [charged](../records.md) less than it takes. What added 2 to 4% since 0.4.0 was not traced.

**Fix.** Each event counts 512 bytes for its part of a checkpoint, and no longer 384.

**Test.** `crates/history/tests/memory.rs` compares the charge with the blocks that mimalloc hands out. At the old charge it counted 656 bytes for an event that takes 671. It used to count only the bytes asked for, and so passed. The script is `bugs/scripts/small_values_pass_sizing.py`, which takes 95 s.

**Cost.** A window or a history of the same size holds about a sixth fewer small events, and 2% fewer of 5 KB.

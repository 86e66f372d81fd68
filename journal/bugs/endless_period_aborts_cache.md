# An enormous duration aborted a server

Status: fixed.

**Found by** a model tester of the tests and the design.

**How it showed.** The cache accepts the `--rebalance-period`, gets ready, and aborts at a watch with bookmarks. It takes a rare setting (a duration of some 300 billion years; the refusal of 0 says "give a long time instead").

**Cause,** with the lines of e512f444. crates/cache/src/http/watch/live.rs:361 adds it to an `Instant`. `positive_duration` has no upper bound.

**The same mistake elsewhere.** With 18446744073709551615s, a member aborts for `--commit-delay` (`Engine::flush`) and for `--election-timeout` (`assemble`). Both seen.

**Fix.** All durations in the servers' flags have one parser, which refuses more than 1,000 years.

**Test.** `a_duration_that_no_clock_can_hold_is_refused_by_name` tries every such flag that `--help` lists.

**Cost.** None.

**What failed.** Nothing.

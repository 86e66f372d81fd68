# If the store pauses while a rolling restart removes the last declaration from `--collections`, a watch can resume across that change, and its client keeps the wrong objects

Status: open.

**Found by** a model tester of this release's fixes.

**How it showed.** A declaration was removed in a rolling restart, and the store paused for 2 s as the clients moved to the new cache. They resumed with no 410, and kept the wrong objects, in 3 of 3 runs.

**Cause.** A cache with only built-in kinds waits 1 s for the [record of definitions](resume_across_new_definition.md), and then serves a resume from after its own start (`wait_for_definitions` in `crates/cache/src/http/definitions/mod.rs`). It does not end that watch once it has read the record.

**Fix.** None has been tried yet.

**Test.** `bugs/scripts/brief_outage_hides_old_definition.py`, which is expected to fail.

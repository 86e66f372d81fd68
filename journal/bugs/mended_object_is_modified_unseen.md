# A mended object came as MODIFIED to a watcher that had never held it

Status: fixed. No release had it.

**Found by** the simulation, in 1 of 400 seeds with bad values.

**How it showed** A watcher with a selector had listed at an edge that had just started. A damaged pod that the list had rightly left out was then rewritten so that it matched, and the event was MODIFIED in place of ADDED.
Informers treat the two alike.

**Cause** A damaged version whose last good one is compacted could have any labels, so it selects every watcher. The event's type went by that version, as if the watcher had held it.

**Fix** No watcher holds an unreadable version, since that fails its list or its watch. So a good version that replaces one is always ADDED.

**Test** `a_version_that_replaces_an_unreadable_one_is_added` in `crates/tidemark/tests/cluster/http_api/bad_values.rs`.

**Cost** None.

**Tried and failed** Nothing.

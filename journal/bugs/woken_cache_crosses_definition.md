# A cache that was frozen while `--collections` changed can serve a list under the old definition, from which a new cache then resumes

Status: open.

**Found by** a model tester of this release's fixes.

**How it showed.** A cache with the old file was paused while the first new one started. A client listed at it as it woke, resumed at the new one with no 410, and kept a deleted object, in 2 of 2 runs.

**Cause.** The woken cache serves on what it last read of the [record of definitions](resume_across_new_definition.md), however old. The new cache does not end an open watch when the dispute comes back (`crates/cache/src/http/definitions/mod.rs`).

**Fix.** None has been tried yet.

**Test.** `bugs/scripts/woken_cache_crosses_definition.py`, which is expected to fail.

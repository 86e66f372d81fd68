# A restarted cache reached back only half as far

Status: fixed.

**Found by** a model tester of scale and overload.

**How it showed.** A resume from 700 MB of changes back was served, and got 410 after a restart of the cache.

**Cause.** A fetched event counted both its versions against `--window-bytes`, and a live one only the version that it replaced.

**Fix.** Both count alike. A version that comes in two segments is kept once, so the only versions that no event pays for are those that were live when the cache started.

**Test.** `crates/tidemark/tests/cluster/needless_relists.rs`: `a_restarted_cache_reaches_back_as_far_as_it_did_before`. A test in `starting_faults.rs` demanded 410 for a past of creations that a running cache serves. It now demands that once the objects have been replaced.

**Cost.** Until the fetched events leave the window, a cache may hold up to one more copy of the objects that they changed. That lies within the second copy that docs/deployment.md allows for a rebuild, which empties the window first.

**Tried and failed.** Nothing.

# By default the window grew with the data and the store's history did not

Status: fixed.

**Found by** a model tester who worked at scale.

**How it showed.** With 6 GB of pods, a resume that a cache served got 410 after that cache's restart.

**Cause.** The window's default is half the live data, and the history's was always 2 GiB.

**Fix.** The history's default is half the live data too, and at least 2 GiB.

**Test.** `the_default_history_keeps_up_with_a_caches_window` in `crates/store/src/retention.rs` checks the rule. Only the script runs it with 6 GB.

**Cost.** A store with over 4 GiB of live data takes more memory by default.

**Tried and failed.** Nothing.

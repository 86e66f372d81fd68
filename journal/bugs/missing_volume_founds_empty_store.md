# Missing volume founds empty store

Status: open.

**Found by** a model tester of defaults and documented caveats.

**How it showed.** The store founds an empty history, the running cache follows it and answers consistent lists with 200 and nothing, and a write confirmed then is gone when the volume is back. By hand, the same empty list with three members whose volumes are all missing. It takes an ordinary fault: one start without the volume.

**Cause,** with the lines of e512f444. crates/consensus/src/recovery.rs:215. Empty directories are a first boot with no word from anybody, and a cache switches when most voters it knew do.

**Fix.** None has been tried.

**Test.** `bugs/scripts/missing_volume_founds_empty_store.py`, which is expected to fail.

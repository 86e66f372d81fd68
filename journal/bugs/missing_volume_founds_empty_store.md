# Missing volume founds empty store

Status: fixed.

**Found by** a model tester of defaults and documented caveats.

**How it showed.** The store founds an empty history, the running cache follows it and answers consistent lists with 200 and nothing, and a write confirmed then is gone when the volume is back. By hand, the same empty list with three members whose volumes are all missing. It takes an ordinary fault: one start without the volume.

**Cause.** Empty directories counted as a first boot, with no word from anybody.

**Fix.** Empty members write nothing and serve nothing until one of them gets `tidemark found`. [The rule](../orders.md) has the argument.

**Test.** `orders::members_whose_volumes_are_all_missing_found_nothing` in the consensus crate, and `store::founding` with real processes. The script is `bugs/scripts/missing_volume_founds_empty_store.py`.

**Cost.** One command at installation.

**Tried and failed.** Nothing.

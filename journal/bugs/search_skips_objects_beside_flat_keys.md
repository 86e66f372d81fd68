# The search for misplaced objects skipped those below a directory of many keys

Status: fixed.

**Found by** a model tester of this release's fixes.

**How it showed.** With a wrong `--prefix`, and 600 plain keys that lie directly in the objects' real root and sort before `pods/`, a cache and an edge listed no pods with a 200, in 3 of 3 runs.

**Cause.** When one directory filled a page, the search skipped it with all its subdirectories (`find_object` in `crates/mirror/src/upstream/intake/search.rs`).

**Fix.** It skips nothing.

**Test.** `wrong_prefix::objects_are_found_below_a_directory_whose_own_keys_fill_a_page`.

**Cost.** In a store with no object anywhere, a starting cache reads every key once, 16,000 at a time. `--allow-empty-prefix` spares that.

**Tried and failed.** I set aside looking only for `pods/` and its like directly in a skipped directory. The objects' root may lie deeper.

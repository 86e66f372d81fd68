# A wrong `--prefix` lists nothing, with no error, if 500 or more plain keys lie directly in the objects' real root and sort before them

Status: open.

**Found by** a model tester of this release's fixes.

**How it showed.** With a wrong `--prefix`, and 600 plain keys that lie directly in the objects' real root and sort before `pods/`, a cache and an edge listed no pods with a 200, in 3 of 3 runs.

**Cause.** When one directory fills a page, the search for misplaced objects skips it with all its subdirectories (`find_object` in `crates/mirror/src/upstream/intake/search.rs`).

**Fix.** None has been tried yet.

**Test.** `bugs/scripts/search_skips_objects_beside_flat_keys.py`, which is expected to fail.

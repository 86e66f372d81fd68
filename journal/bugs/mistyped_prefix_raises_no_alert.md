# A mistyped prefix raised no alert

Status: fixed.

**Found by** a model tester of the files in `deploy/`.

**How it showed.** The cache refuses every read and fails /readyz, and no alert's gauge is set. TidemarkCollectionsRefused ("refuses its prefix") fires only if the mistyped prefix has objects. It takes an operator's mistake that the manual foresees (a mistyped --prefix).

**Cause,** with the lines of e512f444. crates/mirror/src/report.rs:121 reports only the record's refusal, and not that of crates/mirror/src/upstream/intake/prefix.rs:85.

**Fix.** That refusal sets `tidemark_cache_collections_refused` too, and `tidemark status` prints it.

**Test.** `a_mistyped_prefix_is_refused_by_name_until_its_first_key`, and `bugs/scripts/mistyped_prefix_raises_no_alert.py`.

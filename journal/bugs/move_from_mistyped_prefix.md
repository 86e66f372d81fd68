# Move from mistyped prefix

Status: open.

**Found by** a model tester of the operator's tools.

**How it showed.** `collections move --from /regsitry/ --to /blue/` says "moved" although that prefix has no key and no record. /registry/ goes on being served, /blue/ is served too, and a client that listed at the first resumes at the second with no 410 and keeps an object that is not there. (By reading, /blue/ also gets the default collections in place of the declared ones.) It takes an operator's documented step, with a typo.

**Cause,** with the lines of e512f444. crates/tidemark/src/collections.rs:190 (`live_record`) takes a missing record for the default one, under any prefix. Only /registry/ is served without a record.

**Fix.** None has been tried.

**Test.** `bugs/scripts/move_from_mistyped_prefix.py`, which is expected to fail.

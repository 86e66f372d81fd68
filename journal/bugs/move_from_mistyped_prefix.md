# Move from mistyped prefix

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** `collections move --from /regsitry/ --to /blue/` says "moved" although that prefix has no key and no record. /registry/ goes on being served, /blue/ is served too, and a client that listed at the first resumes at the second with no 410 and keeps an object that is not there. (By reading, /blue/ also gets the default collections in place of the declared ones.) It takes an operator's documented step, with a typo.

**Cause,** with the lines of e512f444. crates/tidemark/src/collections.rs:190 (`live_record`) takes a missing record for the default one, under any prefix. Only /registry/ is served without a record.

**Fix.** Only `/registry/` stands for the default collections without a record, and only if it has never had one. `move` and `show` refuse any other prefix that has none.

**Test.** `a_prefix_without_a_record_is_not_taken_for_the_default_collections` in `crates/tidemark/tests/cluster/http_api/collections_command.rs`, and `bugs/scripts/move_from_mistyped_prefix.py`.

**Cost.** None.

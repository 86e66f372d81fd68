# Removals hold up large writes

Status: fixed.

**Found by** a model tester of other testers' leads.

**How it showed.** Four JSON patches of 400 KB hold both cores of a cache, and another client's create of 200 KB gets 429 after 34 s. Each such patch takes about 16 s. It takes one writer, sending odd input.

**Cause,** with the lines of e512f444. crates/kube/src/write/patch.rs:50: each of 10,000 removals moves a list of a million values, in one job that neither yields nor is charged.

**Fix.** A patch pays from the budget of [defaults multiply one write](defaults_multiply_one_write.md) for each item that it shifts, so it may shift 80 million in all.

**Test.** `a_json_patch_pays_for_the_items_that_it_shifts` in `crates/tidemark/tests/cluster/own_platform/writes/budget.rs`, and `bugs/scripts/removals_hold_up_large_writes.py`.

**Cost.** Such a patch gets 413.

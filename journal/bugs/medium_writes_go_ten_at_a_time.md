# A cache sends only ten of a client's writes at a time if the objects have about 20 KB of small maps

Status: fixed.

**Found by** a model tester of writes over HTTP.

**How it showed.** The store's answers took 500 ms. 100 concurrent patches of the status of 100 tasks with 800 rows each took 5 s (3 runs of 3). With 500 rows they took 0.9 s, and 0.6.0 takes 1.0 s with 800. The manual allows a client 128 writes under way.

**Cause.** `BUDGETS` in crates/cache/src/http/write/swap.rs goes from 2 MiB straight to 32 MiB, and `run` holds that while the write waits for the store. `LARGE_BUDGETS` at mod.rs:51 has room for 10 of those for a client, and 12 for the whole cache. The reservation is not lowered to `outcome.spent`.

**Fix.** A patch of the status holds two copies of its object instead of four. Budgets double from 2 to 32 MiB, so such a write reserves at most twice what it needs.

**Test.** `a_status_write_of_a_medium_object_fits_in_the_smallest_budget` in `crates/kube/tests/protocol/unnamed_values.rs`, and `bugs/scripts/medium_writes_go_ten_at_a_time.py`.

**Cost.** A large write starts over up to five times instead of twice. One that needs over 32 MiB still reserves the largest budget.

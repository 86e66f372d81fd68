# One read-only Txn took gigabytes

Status: fixed.

**Found by** a model tester who loaded the servers with odd requests.

**How it showed.** 63 × 63 filtered Ranges over 100,000 keys took a member and a cache past 3 GB.

**Cause.** Only a Txn that wrote had a limit, and each filtered or sorted Range keeps its order in memory.

**Fix.** A read-only Txn has [the same price and limits](value_compares_stall_store.md). A filtered or sorted Range counts every key in its range, whatever its `limit`.

**Test.** `a_filtered_read_counts_every_key_that_it_visits_on_a_member_and_a_cache` in `crates/tidemark/tests/cluster/store/costly_requests.rs`.

**Cost.** A Txn can no longer read over 2 million keys, unless the store has that many. A Range on its own can.

**Tried and failed.** Nothing.

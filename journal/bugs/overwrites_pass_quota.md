# Overwrites took the live data to twice the quota

Status: fixed.

**Found by** a model tester of the store's core.

**How it showed.** JSON values were overwritten with text of the same length, and a store with a quota of 32 MiB held 63.

**Cause.** The store keeps the replaced version beside a damaged value and counts it, but admission compared only the two values.

**Fix.** Near the quota, admission works out the note as the state machine will.

**Test.** `the_version_that_is_kept_beside_a_damaged_value_counts_against_the_quota` in `crates/tidemark/tests/cluster/store/limits.rs`.

**Cost.** Within 512 MiB of the quota, each overwrite is decoded once more. A full store overwrites objects with damaged values only [within a margin](shorter_put_refused_at_quota.md).

**Tried and failed.** Nothing.

**Since 0.6.0,** which works otherwise here, the test is `a_full_store_takes_a_shorter_value_that_is_no_object`.

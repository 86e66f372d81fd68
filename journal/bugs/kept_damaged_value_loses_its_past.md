# A put with `ignore_value` made a damaged value's past unknown

Status: fixed.

**Found by** a model tester of the store's core, who read the code.

**How it showed.** A key was created with a damaged value, and then put again with `ignore_value`. The second version had no note. A cache that finds none cannot tell whose object it was, and fails every owner's reads.

**Cause.** A first version keeps no note, because its number shows that it replaced nothing. `ignore_value` raised the number and kept the value as it was.

**Fix.** Such a put gives the second version the note that a put of the same bytes would.

**Test.** `a_value_that_was_created_damaged_replaces_nothing_after_a_put_that_keeps_it` in `crates/mvcc/tests/machine/boundaries.rs`.

**Cost.** The value is decoded once at that put.

**Tried and failed.** Nothing.

**Since 0.6.0,** which works otherwise here, the test is `a_value_that_was_damaged_in_0_5_stays_with_its_readers_through_compaction_and_restore`.

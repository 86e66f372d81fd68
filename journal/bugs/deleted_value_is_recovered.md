# Deleted value is recovered

Status: fixed.

**Found by** a model tester of defaults and documented caveats.

**How it showed.** After a deletion, a compaction and a restart, a writer recovers all 24 characters of the deleted password with 1,500 puts. So "can test guesses" means "can read it". It takes a plain writer's certificate.

**Cause,** with the lines of e512f444. The base outlives its value (crates/kv/src/bases.rs:78), and `Scan` gives the packed length (crates/kv/src/packed.rs:46).

**Fix.** [Each value is packed by itself](../no-shared-bases.md), and what 0.6.0 packed against a base is packed anew as it is read. The leader also empties each base that 0.6.0 left, so that later snapshots lack its text.

**Test.** `a_right_guess_at_another_value_takes_as_much_room_as_a_wrong_one` in crates/mvcc/tests/machine/packed.rs failed before the fix. The test after it covers logs of 0.6.0, and crates/kv/tests/old_bases.rs its blocks and feeds. `an_erased_base_is_in_no_snapshot_and_its_values_stay` covers the emptying. The script is `bugs/scripts/deleted_value_is_recovered.py`.

**Cost.** More memory, log and traffic for each value: see [the figures](../no-shared-bases.md#what-it-costs).

# Bases of short lived directories fill memory

Status: fixed.

**Found by** a model tester of the store.

**How it showed.** A member with no live data and `--history-bytes 192MiB` takes 1.8 GB, nine times its history; with the default 2 GiB the same ratio gives about 18 GB (not run). It takes plain use (keys such as `/jobs/ID/state`, of 1 KiB or more, that are written twice and then deleted).

**Cause,** with the lines of e512f444. crates/kv/src/bases.rs:38 gives every new directory (the first two segments of a key) a base at its first value, and each `Trim` frees the table's 1,024 places again (crates/mvcc/src/machine.rs, `retire_unused`). A value in the history keeps its retired base, and on the member that packed against it also the base's index of 32 KiB plus twice its text (crates/history/src/codec/mod.rs:91, pack.rs `BaseIndex`). crates/history/src/record.rs:130 (`held_bytes`) counts neither, so a job of about 3 KB in the history's count holds about 35 KB.

**The same mistake elsewhere.** By reading, the other members, snapshots and caches (`ReceivedBases`) hold the text of each such base, up to 16 KiB, uncounted too.

**Fix.** [Each value is packed by itself](../no-shared-bases.md), and what 0.6.0 packed against a base is packed anew as it is read. No directory gets a base, and a held value can keep none alive.

**Test.** `a_right_guess_at_another_value_takes_as_much_room_as_a_wrong_one` in crates/mvcc/tests/machine/packed.rs failed before the fix. The test after it covers logs of 0.6.0, and crates/kv/tests/old_bases.rs its blocks and feeds. The script is `bugs/scripts/bases_of_short_lived_directories_fill_memory.py`.

**Cost.** More memory, log and traffic for each value: see [the figures](../no-shared-bases.md#what-it-costs).

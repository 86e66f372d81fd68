# Bases of short lived directories fill memory

Status: open.

**Found by** a model tester of the store.

**How it showed.** A member with no live data and `--history-bytes 192MiB` takes 1.8 GB, nine times its history; with the default 2 GiB the same ratio gives about 18 GB (not run). It takes plain use (keys such as `/jobs/ID/state`, of 1 KiB or more, that are written twice and then deleted).

**Cause,** with the lines of e512f444. crates/kv/src/bases.rs:38 gives every new directory (the first two segments of a key) a base at its first value, and each `Trim` frees the table's 1,024 places again (crates/mvcc/src/machine.rs, `retire_unused`). A value in the history keeps its retired base, and on the member that packed against it also the base's index of 32 KiB plus twice its text (crates/history/src/codec/mod.rs:91, pack.rs `BaseIndex`). crates/history/src/record.rs:130 (`held_bytes`) counts neither, so a job of about 3 KB in the history's count holds about 35 KB.

**The same mistake elsewhere.** By reading, the other members, snapshots and caches (`ReceivedBases`) hold the text of each such base, up to 16 KiB, uncounted too.

**Fix.** None has been tried.

**Test.** `bugs/scripts/bases_of_short_lived_directories_fill_memory.py`, which is expected to fail.

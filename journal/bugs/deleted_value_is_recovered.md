# Deleted value is recovered

Status: open.

**Found by** a model tester of defaults and documented caveats.

**How it showed.** After a deletion, a compaction and a restart, a writer recovers all 24 characters of the deleted password with 1,500 puts. So "can test guesses" means "can read it". It takes a plain writer's certificate.

**Cause,** with the lines of e512f444. The base outlives its value (crates/kv/src/bases.rs:78), and `Scan` gives the packed length (crates/kv/src/packed.rs:46).

**Fix.** None has been tried.

**Test.** `bugs/scripts/deleted_value_is_recovered.py`, which is expected to fail.

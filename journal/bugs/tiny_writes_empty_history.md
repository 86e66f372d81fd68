# Tiny writes to one key pushed out all history

Status: fixed.

**Found by** a model tester of the store's core.

**How it showed.** A key held 1 MB of JSON once and then became a counter. 2,500 puts counted as 2 GiB, and watchers were told "too old".

**Cause.** Every later damaged value inherited the note of the last good version, and each version counts it in full.

**Fix.** A note of over 16 KiB is not handed on to a value of under a quarter of its size, except among pods.

**Test.** `tiny_writes_to_a_key_that_once_held_much_json_add_little_history` in `crates/tidemark/tests/cluster/store/limits.rs`.

**Cost.** A large object that is no pod loses its last good version if it is damaged twice with short values. Caches then fail every request that could include it, which is [an open bug](second_damage_loses_large_version.md). A damaged pod that is written again and again still counts its note each time.

**Tried and failed.** Nothing.

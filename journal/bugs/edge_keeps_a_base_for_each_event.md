# Edge keeps a base for each event

Status: fixed.

**Found by** a model tester of caches, chains and edges.

**How it showed.** An edge's window takes twelve times `--window-bytes` (190 MiB for 16 MiB), while its metric says 16. It takes plain use.

**Cause,** with the lines of e512f444. crates/kv/src/packed.rs:170. Each message of the slice stream brings its own full-length copy of the base (up to 16 KiB), and `Base::new` allocates it again. Each value keeps its copy alive, and nothing shares or counts it (crates/history/src/record.rs:130). With one event in a message, each event costs a whole base. The factor depends on the base's length beside the value's code; it was measured only with a base of 16 KB and values of 1.6 KB. It may be the untraced 5.5 GB of journal/edges-in-trouble.md (a guess).

**The same mistake elsewhere.** `SliceHistory::weigh` (crates/mirror/src/slices/contents.rs) against `--slice-bytes`, for slices that arrive one by one (by reading).

**Fix.** [Each value is packed by itself](../no-shared-bases.md), and what 0.6.0 packed against a base is packed anew as it is read. A held value has no field for a base, so it can keep none alive.

**Test.** `a_right_guess_at_another_value_takes_as_much_room_as_a_wrong_one` in crates/mvcc/tests/machine/packed.rs failed before the fix. The test after it covers logs of 0.6.0, and crates/kv/tests/old_bases.rs its blocks and feeds. The script is `bugs/scripts/edge_keeps_a_base_for_each_event.py`.

**Cost.** More memory, log and traffic for each value: see [the figures](../no-shared-bases.md#what-it-costs).

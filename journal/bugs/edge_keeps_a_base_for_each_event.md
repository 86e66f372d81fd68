# Edge keeps a base for each event

Status: open.

**Found by** a model tester of caches, chains and edges.

**How it showed.** An edge's window takes twelve times `--window-bytes` (190 MiB for 16 MiB), while its metric says 16. It takes plain use.

**Cause,** with the lines of e512f444. crates/kv/src/packed.rs:170. Each message of the slice stream brings its own full-length copy of the base (up to 16 KiB), and `Base::new` allocates it again. Each value keeps its copy alive, and nothing shares or counts it (crates/history/src/record.rs:130). With one event in a message, each event costs a whole base. The factor depends on the base's length beside the value's code; it was measured only with a base of 16 KB and values of 1.6 KB. It may be the untraced 5.5 GB of journal/edges-in-trouble.md (a guess).

**The same mistake elsewhere.** `SliceHistory::weigh` (crates/mirror/src/slices/contents.rs) against `--slice-bytes`, for slices that arrive one by one (by reading).

**Fix.** None has been tried.

**Test.** `bugs/scripts/edge_keeps_a_base_for_each_event.py`, which is expected to fail.

# Edge calls expired token too wide

Status: open.

**Found by** a model tester of caches, chains and edges.

**How it showed.** An expired token of a list of three pods gets 421 "too wide", not 410 with a token for the rest. It takes plain use, at an edge without `--full-caches`.

**Cause,** with the lines of e512f444. crates/mirror/src/source/only_slices.rs:59 turns every forgotten state into `TooWide`, although the member has just said that the slice is too old.

**Fix.** None has been tried.

**Test.** `bugs/scripts/edge_calls_expired_token_too_wide.py`, which is expected to fail.

# Edge calls expired token too wide

Status: fixed.

**Found by** a model tester of caches, chains and edges.

**How it showed.** An expired token of a list of three pods gets 421 "too wide", not 410 with a token for the rest. It takes plain use, at an edge without `--full-caches`.

**Cause,** with the lines of e512f444. crates/mirror/src/source/only_slices.rs:59 turns every forgotten state into `TooWide`, although the member has just said that the slice is too old.

**Fix.** With no full cache to ask, upstream's refusal stands, and the page gets 410 with a token for the rest.

**Cost.** None known.

**Test.** `an_edge_without_full_caches_answers_a_compacted_token_with_one_for_the_rest` in `crates/tidemark/tests/cluster/needless_relists.rs`, and `bugs/scripts/edge_calls_expired_token_too_wide.py`.

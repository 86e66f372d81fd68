# A hand-off's bookmark covered a revision that the client had only part of

Status: fixed.

**Found by** a model tester who checked records of requests.

**How it showed** A cache that had lost its window answered a resume from a revision of three deletions with a bookmark there, although the client had
one of them.

**Cause** It repeated the client's revision to end the watch at once, without being able to judge it.

**Fix** The watch ends with no bookmark. It is held for 1.2 s, since client-go lists again after a shorter one that brought nothing.

**Test** `insist` in `crates/tidemark/tests/cluster/overtaken.rs` now refuses any bookmark from such a cache.

**Cost** A client that is sent on reaches the next cache 1.2 s later instead of 25 ms, and gets three tries instead of eight.

**Tried and failed** Nothing.

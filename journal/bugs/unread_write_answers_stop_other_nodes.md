# Unread answers to writes stopped other nodes' writes

Status: fixed.

**Found by** a model tester of limits and rights.

**How it showed.** The answers are never reset. 45 s after the last request, about 1,500 still hold 830 MiB, with `--stall-timeout 3s`. A healthy node's write of its status gets 429, "too many writes are under way", while `/readyz` passes. One such node alone holds 675 MiB, and blocks nobody. It takes other (twelve nodes answer pings, and do not read the answers of their writes).

**Cause,** with the lines of e512f444. crates/cache/src/http/write/mod.rs:166 ties the writes' memory to the answer, which has no `OpenTransfer` and so no timeout. `unread_gets_take_gigabytes` names this place, and its second fix idea covers it.

**Fix.** The port resets every whole answer that is unread for `--stall-timeout`, and [bounds what one connection holds](unread_gets_take_gigabytes.md).

**Test.** `unread_whole_answers_are_refused_then_thinned_out_and_all_reset_in_the_end` in `crates/net/tests/http2.rs`, and the script.

**Cost.** None measured.

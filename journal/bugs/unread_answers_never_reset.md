# Unread answers of up to 2 MiB were never reset

Status: fixed.

**Found by** a model tester of limits and odd input.

**How it showed.** 252 unread answers of 1 MiB held all the memory for responses, so another client's write was applied and never answered.

**Cause.** An answer that is sent whole has no writer, and only a writer had a stall timeout.

**Fix.** Such an answer has a timer for as long as its bytes live, which resets it once its client has given it no room for 45 s.

**Test.** `reads::an_unread_answer_that_is_sent_whole_is_dropped_like_any_other` in `crates/etcd` failed without the fix. The script is `bugs/scripts/unread_answers_never_reset.py`.

**Cost.** A task for each answer of 32 KiB to 2 MiB.

**Tried and failed.** Nothing.

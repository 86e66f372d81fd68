# Nothing counted unread answers of up to 32 KiB

Status: fixed.

**Found by** a model that read the code for memory without a bound.

**How it showed.** A client could leave any number of small answers unread, and no budget noticed.

**Cause.** Answers of up to 32 KiB skipped the budget, whose lock would slow every small read.

**Fix.** Those of over 2 KiB take from one semaphore of 64 MiB. While that is used up they count as large answers, against their client's share and with its stall timer (`crates/etcd/src/call.rs`). A smaller answer takes no more than its stream does.

**Test.** `unread_small_answers_are_counted_too`. There is no script.

**Cost.** One more atomic operation for such an answer. It was not measured.

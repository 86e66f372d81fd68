# An edge that had made room for a slice refused it anyway

Status: fixed.

**Found by** a model that repeated `no_agent_waits_for_a_member_that_is_alive_and_cut_off_from_the_others`, which had once failed with a 429. It failed once more in 196 runs on a busy machine.

**How it showed.** An edge whose slices filled `--slice-bytes` answered "no room for another slice", though nobody was reading most of them. With no fault at all, 0.7.0 refused one of 10,000 lists that way. The member that was cut off had nothing to do with it, which was the first guess.

**Cause.** The table drops idle slices until it is just under its limit, and then read the count once more to give its answer. Streams add to that count from other threads, before they take the table's lock.

**Fix.** The table answers as soon as it has seen room.

**Test.** `a_slice_that_arrives_on_another_thread_takes_no_readers_room` in `crates/mirror/src/slices/table/tests.rs`.

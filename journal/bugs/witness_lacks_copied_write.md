# The witness lacked a write that came with a second copy

Status: fixed.

**Found by** a model tester of [the witness](../witness.md), before any release had it.

**How it showed.** A compaction overtook a cache. Its new copy held a write that a client listed, and no later write came. Two members then went back to older disks, while a third kept running.
After the cache's restart, or during another copy, the client resumed with no 410 and kept the lost object. With `--stateless`, a first copy was enough.

**Cause.** A new feed leaves a gap in the witness, which only a new note covers. The witness learnt of the gap with that feed's first events. A cache with no file never renewed the note, though it compares the same evidence during a copy.

**Fix.** The gap is noted when the feed begins, and brings the next reading forward. A cache with no file renews the note from its second feed on. Until then it holds a whole copy to compare.

**Test.** `a_witness_covers_a_write_that_came_with_a_second_copy`, `a_cache_with_no_file_covers_a_second_copy_by_a_new_note_too`, and `bugs/scripts/witness_lacks_copied_write.py`.

**Limit.** The note is written about 50 ms after the feed begins. etcd must outlive that, as a cache must outlive the write of its file.

**Tried first.** Renewing at every start with `--stateless` too. Five tests rest on such a cache taking no revision of its own, and failed.

# Unbuilt index expires resume

Status: fixed.

**Found by** a model tester of caches, chains and edges.

**How it showed.** A node's watch of a declared kind gets 410 at a restarted cache, and the same request is served 3 s later. It takes an ordinary fault (a cache restarts), with default flags.

**Cause,** with the lines of e512f444. crates/mirror/src/source/full_copy.rs:35. A resume whose slice is `NotYet` gives up and falls back to the past of all keys. If that is too long to fetch (over 100,000 events and more than there are keys), the passing refusal becomes "too old". Members build that index only when asked, and forget it when they restart.

**The same mistake elsewhere.** `FullCopy::slice` treats `Full`, a member that is still indexing pods, and an upstream cache that is filling in the same way (by reading).

**Fix.** If the slice was not ready and the past of all keys does not reach the revision, the resume asks for the slice until it comes, and gets 429 after 15 s. A revision that is known to be compacted gets 410 at once. A cache whose `--slice-bytes` are all in use still answers 410, as one does whose window is full.

**Cost.** Such a resume waits for the index.

**Test.** `a_resume_waits_for_a_slice_that_is_not_ready_if_the_past_of_all_keys_does_not_fit` in `crates/tidemark/tests/cluster/needless_relists.rs`, and `bugs/scripts/unbuilt_index_expires_resume.py`.

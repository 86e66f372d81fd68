# In an empty store, one list under a mistyped prefix stops the right caches

Status: open.

Run the `tidemark collections move` that their refusal names.

**Found by** a model that checked the replaced tests. It is a regression: 0.5.0 passes the script. [One record in the feed](../definitions-in-the-feed.md#the-first-prefix) brought it.

**How it showed.** A store had no object yet. A client listed at a cache of `/registry/`, and another at a cache with a mistyped `--prefix`. The first cache then refused every read, and still did 15 s after
a pod had been written under `/registry/`. No answer was wrong.

**Cause.** A cache with the default collections writes no record, so another prefix cannot see that it has clients. The first to be read in an empty store takes itself for the only one, and retires `/registry/`.
Nothing undoes that when objects arrive there.

**Test.** `bugs/scripts/mistyped_prefix_stops_right_caches.py`, which is expected to fail. `a_mistyped_prefix_that_was_read_first_hides_no_object_and_is_undone_by_one_command` checks the refusal and its end.

**Tried and failed.** Nothing was built. Claiming a prefix only at its first object would hold the feed for a write, and would let a cache change a record, which only an administrator should.

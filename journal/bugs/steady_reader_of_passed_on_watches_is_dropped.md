# A steady reader of many passed-on watches lost its stream

Status: fixed.

**Found by** a model tester of the fix for [passed_on_watches_hang](passed_on_watches_hang.md), which brought it out.

**How it showed.** A client read 16 passed-on watches at 100 KB/s, and its stream ended in 3 of 4 runs.

**Cause.** A cache reads each passed-on watch in its turn. With the smaller window, one of them stayed unread for 45 s, and the member reset it.

**Fix.** A watch that a cache has passed on may pause for 10 minutes at the member. The cache still drops its own client after 45 s.

**Test.** `watches::a_watch_that_a_cache_has_passed_on_may_pause_while_its_client_reads_the_others` in `crates/etcd` failed without the fix. The script is `bugs/scripts/steady_reader_of_passed_on_watches_is_dropped.py`.

**Cost.** A caller with the right to secrets can keep an unread watch stream open for that long.

**Tried and failed.** Nothing.

# An idle cache keeps its peak of memory

Status: fixed.

**Found by** a model tester of the clients, in a soak with rude clients.

**How it showed.** Caches with 2 MB of data went from 85 MiB to about 1.1 GiB, and still held that six minutes after the clients had left.

**Cause.** Nearly all of it had been freed. mimalloc gives each thread pages of its own, of up to 512 KiB for each size of block, and a thread looks for empty ones
only as it allocates. An idle thread never does, and a cache has about 175 on 32 cores. Besides, mimalloc returns only whole huge pages.
We called the allocator from a debugger in one cache after 100 s of the soak:

| Step | Anonymous memory, MiB |
| --- | --- |
| As it was | 681 |
| Return parts of huge pages too | 615 |
| Collect on the 32 threads that serve, and those for large answers | 432 |
| On the threads for handshakes, and other small groups | 404 |
| On the 33 threads for blocking work | 192 |

Another cache went from 619 to 416 by collecting on every thread, and to 167 once parts of huge pages were returned.

**Fix.** After its first minute a cache takes no more huge pages, and every 10 s it has each thread return what is free (`crates/tidemark/src/allocator.rs`).
After that soak, three caches held 224 to 237 MiB in place of 656 to 791.

**What failed, or was not built.** With no delay before purging, a cache still held over 400 MiB, since the threads keep their pages. Returning parts of huge
pages while they stay allowed should not last, since the kernel fills them in again. Having none from the start [can double a restart](../gathering-crowds.md#huge-pages).

**Cost.** What a cache allocates after its first minute has small pages. In two runs with 100,000 pods, lists then took 8 to 15% more processor time, and full scans 18 to 21%. With none at all, earlier runs took
[a tenth](../gathering-crowds.md#huge-pages) to [a third](../packed-values.md#huge-pages) more processor time. Every 10 s the threads of each pool wait for each
other, for at most 20 ms, since tokio has no other way to wake them all.

**What is left.** A cache does not return to its first 90 MiB. A soak of six minutes left 247 to 298, and 346 in a cache that ran the allocator's profiler. That
one counted 31 MB in use, so we take most of the rest for pages that are partly in use. Members are unchanged. They held 141 MiB after the first soak.

**Test.** `idle_threads_give_back_what_another_has_freed`, `every_idle_worker_is_visited` and `bugs/scripts/idle_cache_keeps_its_peak.py`.

# One client's stalled lists froze an edge's passed-on reads

Status: fixed.

**Found by** a model tester of limits and odd input.

**How it showed.** 150 unread wide lists silenced all other clients' passed-on watches for 25 s, and then cut them.

**Cause.** 16 unread streams of 8 MiB filled the window of a shared connection to the full cache.

**Fix.** A connection for answers that are passed back to clients has a window of 192 KiB for each stream, and 2 GiB in all. So even the 10,000 streams that a server allows cannot fill it.

**Test.** `edges::wide_lists_that_nobody_reads_take_little_of_an_edge` failed without the fix: the edge grew by 560 MiB. The script is `bugs/scripts/stalled_lists_freeze_edge.py`.

**Cost.** A passed-on answer moves at most 192 KiB in each round trip, where it moved 8 MiB. By arithmetic that is 190 MB/s at 1 ms, and 4 MB/s at 50 ms. Controllers behind edges [load their state in 10 s, where it took 6](../cost-of-fixes.md).
An edge has since got [a window that follows the path](../relay-window.md).

**Tried and failed.** Nothing.

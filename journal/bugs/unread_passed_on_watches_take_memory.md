# An unread passed-on watch held 8.8 MiB and counted as 256 KiB

Status: fixed.

**Found by** a model tester of the etcd API.

**How it showed.** 100 unread streams made a cache grow by 880 MiB.

**Cause.** The budget left out the stream's receive window of 8 MiB.

**Fix.** A connection for answers that are passed back to clients has a window of 192 KiB for each stream, and 2 GiB in all. So even the 10,000 streams that a server allows cannot fill it.

**Test.** `etcd_api::passed_on::passed_on_watches_with_a_long_way_to_go_take_little_memory_and_do_not_stop_their_stream` failed without the fix. The script is `bugs/scripts/unread_passed_on_watches_take_memory.py`.

**Cost.** A passed-on answer moves at most 192 KiB in each round trip, where it moved 8 MiB. By arithmetic that is 190 MB/s at 1 ms, and 4 MB/s at 50 ms. Controllers behind edges [load their state in 10 s, where it took 6](../cost-of-fixes.md).

**Tried and failed.** Nothing.

# A burst of requests delayed a ping past our dialer's patience

Status: fixed.

**Found by** a model tester of the known limits.

**How it showed.** On a cache that ran for 60 ms in each second, a ping behind 10,000 lists took 7 s.

**Cause.** All those requests were built and polled before the ping's answer was written.

**Fix.** A connection opens 128 streams, and opens no more until those have been polled. It polls at most 256 in a turn, and for about 2 ms, before it writes. It looks ahead in the frames that wait, and answers their pings at once. It reads up to 1 MB ahead for that.

**Test.** `a_burst_of_requests_is_opened_bit_by_bit_and_a_ping_behind_it_goes_first` in `crates/net`. Without the fix, all 5,000 requests were opened before any was polled. The script is `bugs/scripts/burst_of_requests_delays_ping.py`.

**Cost.** A burst takes more turns, and so more writes. Its connection holds up to 1 MB more meanwhile.

**Tried and failed.** Reading only 256 KiB ahead. 10,000 lists of a node's pods take 460 KB, so `lists_that_wait_their_turn…` still lost its connection in 2 of 6 runs on an overloaded machine. The test above now sends as many.

Bounding a turn only by its count. On a busy machine the slowest pings of three runs then took 5.0, 5.0 and 10.0 s. With the bound on time, in three runs beside those, they took 1.0 s each, which is how long the script stops the cache. `what_has_been_framed_does_not_wait_for_a_whole_batch_of_slow_requests` failed without that bound.

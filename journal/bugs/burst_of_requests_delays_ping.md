# A burst of requests delayed a ping past our dialer's patience

Status: fixed.

**Found by** a model tester of the known limits.

**How it showed.** On a cache that ran for 60 ms in each second, a ping behind 10,000 lists took 7 s.

**Cause.** All those requests were built and polled before the ping's answer was written.

**Fix.** A connection opens 128 streams, and opens no more until those have been polled. It polls at most 256 in a turn before it writes. It looks ahead in the frames that wait, and answers their pings at once.

**Test.** `a_burst_of_requests_is_opened_bit_by_bit_and_a_ping_behind_it_goes_first` in `crates/net`. Without the fix, all 5,000 requests were opened before any was polled. The script is `bugs/scripts/burst_of_requests_delays_ping.py`.

**Cost.** A burst takes more turns, and so more writes.

**Tried and failed.** Nothing.

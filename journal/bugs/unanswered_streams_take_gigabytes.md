# Requests that were going to be refused took 9 MB on each connection

Status: open.

**Found by** a model tester at scale.

**How it showed.** 100 connections with 10,000 lists each took up to 884 MiB, although the cache refused them all.

**Cause.** Every request that had arrived was built before any was polled, and only its first poll can refuse it.

**Fix.** A connection opens 128 streams, and opens no more until those have been polled. It polls at most 256 in a turn before it writes. It looks ahead in the frames that wait, and answers their pings at once.

**Test.** `a_burst_of_requests_is_opened_bit_by_bit_and_a_ping_behind_it_goes_first` in `crates/net`. Without the fix, all 5,000 requests were opened before any was polled. The script is `bugs/scripts/unanswered_streams_take_gigabytes.py`.

**Cost.** A burst takes more turns, and so more writes.

**Tried and failed.** Nothing.

**Reopened.** The fix took the peak from 884 MiB to about 300, which is the script's limit. In 13 runs on a busy machine it was 286 to 310 MiB, and three runs failed. We have not traced the rest.

# A burst of large puts deadlocked their connection

Status: fixed.

**Found by** a model tester of limits and odd input.

**How it showed.** 100 puts of 1 MB on one connection stood still for 10 s, and a third failed. Small calls waited too, and a lease that was being renewed ended.

**Cause.** Reading a request's first bytes widened its window to 4 MiB, before it had its memory. The waiting requests piled up 16 MiB, at which the connection's window was no longer renewed. So those that had memory could not get their last bytes.

**Fix.** A stream's window widens only when its reader comes back for more. The connection's window is always renewed. If waiting requests hold over 64 MiB, the newest are reset, since HTTP/2 lets only the client choose which stream gets a connection's room.

**Test.** `a_request_gets_no_more_room_while_its_reader_waits_after_its_first_bytes` and `requests_that_wait_never_stop_the_connection_and_the_newest_give_way_beyond_its_limit` in `crates/net` failed without the fix. The script is `bugs/scripts/large_puts_freeze_connection.py`.

**Cost.** A connection may hold 64 MiB of unread requests, where it held 24. Beyond about 256 waiting large requests on one connection, further ones fail at once.

**Tried and failed.** Sparing a stream whose reader had last asked for more was taken out again. A watch stream that is blocked in a write looks the same, so 4 MiB for each stream would have had no bound.

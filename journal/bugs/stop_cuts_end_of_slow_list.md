# SIGTERM cut the last bytes of a slow reader's list

Status: fixed.

**Found by** a model tester of the other testers' leads.

**How it showed.** kubectl listed 600 KB at 60 KB/s when the cache got SIGTERM, and failed with "unexpected EOF". Over HTTP/2 so did 200 KB at 15 KB/s.

**Cause.** A list counted as finished once its connection had taken its last chunk. And HTTP/2 closed a socket 1 s after its last byte had reached the kernel, which still held up to 128 KiB.

**Fix.** A stopping server waits for a connection that carried an awaited request until the kernel has delivered its bytes (`Connection::is_delivering` in `crates/net`), within the same deadline as before.

**Test.** `over_http_1` and `over_http_2` in `crates/net/tests/slow_reader_at_shutdown.rs`, and `bugs/scripts/stop_cuts_end_of_slow_list.py`.

**Cost.** A slow reader can hold a stop up for longer, though not beyond its deadline.

# SIGTERM can cut the last bytes of a slow reader's list, which then fails

Status: open.

**Found by** a model tester of the other testers' leads.

**How it showed.** kubectl listed 600 KB at 60 KB/s when the cache got SIGTERM, and failed with "unexpected EOF". Over HTTP/2 so did 200 KB at 15 KB/s.

**Cause.** A list counts as finished once its connection has taken its last chunk (`crates/cache/src/gateway/mod.rs`). And HTTP/2 closes a socket 1 s after its last byte has reached the kernel, which still holds up to 128 KiB (`crates/net/src/http2/mod.rs`).

**Fix.** None has been tried yet.

**Test.** `bugs/scripts/stop_cuts_end_of_slow_list.py`, which is expected to fail.

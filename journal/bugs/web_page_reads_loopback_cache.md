# Web page reads loopback cache

Status: open.

**Found by** a model tester of defaults and documented caveats.

**How it showed.** A WebSocket watch with a foreign `Origin` gets every object, and so does a list with a foreign `Host`. The script sends a browser's headers; no browser was run. It takes plain use of a loopback port on a machine with a browser.

**Cause,** with the lines of e512f444. `Origin` is checked only for writes (crates/cache/src/http/write/anonymous.rs:10), not in crates/cache/src/http/websocket/mod.rs:38, and `Host` nowhere.

**Fix.** None has been tried.

**Test.** `bugs/scripts/web_page_reads_loopback_cache.py`, which is expected to fail.

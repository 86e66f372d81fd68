# Settings frames stop a cache

Status: open.

**Found by** a model tester of limits and rights.

**How it showed.** Six connections of a stranger hold all threads of a cache on three cores. An administrator's list on an open connection takes up to 5 to 8 s, where it took milliseconds. It takes other (bad input from a caller with no certificate).

**Cause,** with the lines of e512f444. That of `settings_frames_stop_the_store` (crates/net/src/http2/session.rs:279).

**Fix.** None has been tried.

**Test.** `bugs/scripts/settings_frames_stop_a_cache.py`, which is expected to fail.

# SETTINGS frames stopped a cache

Status: fixed.

**Found by** a model tester of limits and rights.

**How it showed.** Six connections of a stranger hold all threads of a cache on three cores. An administrator's list on an open connection takes up to 5 to 8 s, where it took milliseconds. It takes other (bad input from a caller with no certificate).

**Cause,** with the lines of e512f444. That of `settings_frames_stop_the_store` (crates/net/src/http2/session.rs:279).

**Fix.** [As for members](settings_frames_stop_the_store.md), which run the same code.

**Test.** `a_client_that_changes_the_windows_of_many_streams_over_and_over_is_sent_away`.

**Cost.** None.

**What failed.** As there.

# A large write failed with PROTOCOL_ERROR

Status: fixed.

**Found by** a model tester of the fix for [large_puts_freeze_connection](large_puts_freeze_connection.md), which caused it. No release had it.

**How it showed.** `kubectl create` of 900 KB through a cache failed in 1 of 40 tries.

**Cause.** A stream's window was renewed for the piece that its reader still held, and again when the reader was done with it. The second update could be 0, which HTTP/2 forbids.

**Fix.** The held piece counts as unread in both places.

**Test.** `http2::upload::the_client_gets_room_for_each_piece_once_its_reader_is_done_with_it` in `crates/net` failed without the fix. The script is `bugs/scripts/large_write_gets_protocol_error.py`.

**Cost.** None.

**Tried and failed.** Nothing.

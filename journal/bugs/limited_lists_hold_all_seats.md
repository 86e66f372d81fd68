# Lists that a limit had paused held everybody's seats

Status: fixed.

**Found by** a model tester of servers under rude clients.

**How it showed.** Lists that the limit has paused keep their seats, so on a nearly idle cache a program of the same kind that no limit matches got 429 after 40 s. Without the limit it is served at once. The limit itself makes the queue. (The refusals said `Retry-After` 1 and 2, where docs/limits.md says 3 to 30.) It takes an operator's documented step (`bytes-per-second` with no `priority`, for an add-on with many connections).

**Cause,** with the lines of e512f444. crates/cache/src/http/encoding.rs, `Streamed::poll_frame`, calls `note_demand` and then pauses in `poll_limit`, with the permit of objects.rs held. So the answer never counts as unread, and `Transfers::tick` never evicts it. The debt counts only bytes that were sent, so it stays near one chunk, and crates/clients/src/limits/mod.rs (`admit`) lets in any number of further lists.

**The same mistake elsewhere.** The etcd port's 64 large reads (crates/etcd/src/grpc/writer.rs:189), by reading.

**Fix.** Each limit on bytes has a priority level of its own, and each level has its own seats.

**Test.** The script, which `.ci/run` runs.

**Cost.** While the cache is busy, those clients together can get as large a share as all others, up to their rate. `priority = "low"` still makes it a tenth.

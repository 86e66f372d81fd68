# A sick cache sent its clients to a peer that had no seats for them

Status: fixed.

**Found by** a model tester of servers under rude clients.

**How it showed.** A cache that was 0.3 s late gave all its clients away and failed /readyz, though its peer had seats for only a third of them. 200 of 600 watchers then got nothing but 429 for the rest of the run. With a limit on open files in place of --max-watches, up to 122 were out, and most came back within 15 s, because the peer failed /readyz too. It takes an ordinary fault (one cache is short of processor time), where its peers cannot hold all clients.

**Cause,** with the lines of e512f444. crates/load/src/shed/report.rs:196 estimates a cache's capacity from its processor time alone, up to four times its clients, and `Load` (crates/cache/src/handoff/shedding.rs) has neither --max-watches nor the limit on connections. `lowest_weight` (crates/load/src/shed/mod.rs:384) therefore gives 0.

**The same mistake elsewhere.** `has_room`, for gradual moves to a peer that "lacks clients" only because it is full; and a peer's --slice-bytes (by reading).

**Fix.** A cache reports no more capacity than fills nine tenths of `--max-watches` or of its limit on connections, and no room beyond that.

**Test.** `a_sick_cache_gives_its_peers_no_more_clients_than_they_have_seats_for` in `crates/load/tests/shedder.rs`, and the script.

**Cost.** None measured. An edge's `--slice-bytes` is still not part of it, since slices that nobody uses fill that too.

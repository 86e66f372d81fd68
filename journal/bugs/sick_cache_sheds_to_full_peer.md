# Sick cache sheds to full peer

Status: open.

**Found by** a model tester of servers under rude clients.

**How it showed.** A cache that was 0.3 s late gave all its clients away and failed /readyz, though its peer had seats for only a third of them. 200 of 600 watchers then got nothing but 429 for the rest of the run. With a limit on open files in place of --max-watches, up to 122 were out, and most came back within 15 s, because the peer failed /readyz too. It takes an ordinary fault (one cache is short of processor time), where its peers cannot hold all clients.

**Cause,** with the lines of e512f444. crates/load/src/shed/report.rs:196 estimates a cache's capacity from its processor time alone, up to four times its clients, and `Load` (crates/cache/src/handoff/shedding.rs) has neither --max-watches nor the limit on connections. `lowest_weight` (crates/load/src/shed/mod.rs:384) therefore gives 0.

**The same mistake elsewhere.** `has_room`, for gradual moves to a peer that "lacks clients" only because it is full; and a peer's --slice-bytes (by reading).

**Fix.** None has been tried.

**Test.** `bugs/scripts/sick_cache_sheds_to_full_peer.py`, which is expected to fail.

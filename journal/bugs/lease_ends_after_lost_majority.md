# A lease ended the moment that a lost majority returned

Status: fixed.

**Found by** a model tester of the store's core.

**How it showed.** Both followers died when a lease had 0.7 s left. When they were back, its holder's first renewal was told that it was gone.

**Cause.** A leader goes on leading for a while without a majority. It counted that time and appended the expiry, which it committed after it was elected again.

**Fix.** While there are leases, the leader commits an empty expiry every 500 ms and before each real one. It takes the path of a renewal. If it fails or takes over 500 ms, the time since the last one is given back and nothing expires. Two slow ones in a row show a store that is slow and works, whose leases must still end, so the time between them counts. A slow commit does not restart the countdowns, since a disk that stalls now and then would keep long leases for ever.

**Test.** `a_leader_without_a_majority_ends_no_lease` in `crates/tidemark/tests/cluster/store/leases.rs`.

**Cost.** Two small commits a second while any lease exists, and one commit's delay for each expiry. Older members apply the empty command as it is.

**What is left.** A stall that delays no empty expiry by 500 ms goes unnoticed, so up to a second of it counts. That ends no lease early, since a whole TTL has still passed since the last renewal. A renewal that reached the leader during the stall is also ahead of the expiry in the log, and voids it.

**Tried and failed.** Nothing.

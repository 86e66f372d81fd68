# One follower's slow disk ends the leases of a client that renews thousands

Status: fixed.

**Found by** a model tester of the store under faults.

**How it showed.** The manual says that a lease never ends early, and that a late renewal is sent again by another member. One client renewed 4,000 leases of 3 s once a second at a follower, whose syncs
then took 0.4 s. All 4,000 ended with their keys within 12 s, in 2 runs of 2, although the other two members were quick. 0.6.0 loses none, and none ends if the other follower is slow.

etcd's Go client lost 2,492 of 2,500 leases of 5 s in the same way, while the member passed `/readyz`. Through a cache with all three addresses, syncs of only 110 ms at its member cost that client 487
and 730 of 3,000 leases, in 2 runs of 2.

**Cause.** A renewal's answer now waits for its member's own disk, and a stream is read no further while 256 are unanswered (`RENEWALS_PER_STREAM`, `crates/etcd/src/renewals/mod.rs:32`).
`at_member` in `resend.rs:106` gives each renewal 250 ms at the member itself, and does not remember that another path answered. So a stream carries 1,024 renewals a second, and the rest wait unread
while their leases run out. A cache remembers its path, but keeps any that answers within 250 ms.

**Fix.** A stream may have 3,072 renewals under way. Those beyond its own 256 come from a pool that all streams share, so memory stays bounded. At 250 ms each, that is 12,000 renewals a second.

**Test.** `bugs/scripts/slow_follower_ends_many_leases.py`.

**Cost.** Up to 16 MB. A writer that reads no answers can hold the pool, which leaves the others their 256.

**What failed.** A wider stream alone did not pass the script, since one client had only 1,024 of the server's 4,096 seats.

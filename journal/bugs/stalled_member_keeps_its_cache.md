# A cache with one member's address stays there when that member's disk stalls, and renewed leases end

Status: fixed.

**Found by** a model tester of the store's changes since 0.6.0.

**How it showed.** The manual says that a cache leaves a member that is dead, silent or behind, that it learns of the others, and that a stalled member passes renewals on. A cache had the address of one member of three, whose
file system was then frozen. 25 s later its lists still got 429, and a lease of 20 s that was renewed through it had ended with its key. Caches stayed in 3 runs of 3, those of 0.5.0 and 0.6.0 in 2 of 2.
The cache does move if the member's process is paused, or if it has all three addresses. With members of 0.6.0 nothing fails.

**Cause.** `crates/mirror/src/upstream/members/probing.rs:201` tries a learned member only once the connection is lost, and a stalled member keeps it and refuses each probe.
`at_member` in `crates/etcd/src/renewals/resend.rs:77` passes on only renewals that have come directly from a client.

**Fix.** A cache also tries a learned member when its own says that it is not serving. Caches of 0.5.0 and 0.6.0 cannot, so they need every member's address until they are upgraded.

**Cost.** A cache also dials again while a member starts.

**Test.** `bugs/scripts/stalled_member_keeps_its_cache.py`.

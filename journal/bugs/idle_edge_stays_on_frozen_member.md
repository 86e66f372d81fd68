# An idle edge stays on a frozen member

Status: fixed.

**Found by** a model tester of the cache.

**How it showed.** While nobody wrote, a list of a new slice took 10.5 s.

**Cause.** The feed judged its member only by the revisions that it owed.

**Fix.** An edge that misses a heartbeat greets the member on another connection, and leaves it if that gets no answer within a second.

**Test.** `slow_members::an_edge_leaves_a_frozen_member_although_nobody_writes`.

**Cost.** None was seen.

**Tried and failed.** Nothing.

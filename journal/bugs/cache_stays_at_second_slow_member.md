# Cache stays at second slow member

Status: fixed.

**Found by** a model tester of the store's core.

**How it showed.** A full cache leaves the first slow member for the second, and stays there. It refused 141 of 143 consistent lists, for the whole 40 s, while three members were quick. It takes an ordinary fault with five members (two stand behind one thin uplink that queues each connection by itself); with three members, two thin links.

**Cause,** with the lines of e512f444. crates/mirror/src/upstream/lag.rs:114 (`SECOND_TRICKLE_FACTOR`). If the second member is slow too, the cache takes the fault for its own, and allows 30 s for each revision owed. Probes have a connection of their own and stay quick, so crates/mirror/src/upstream/members/mod.rs (`instead_of`) just takes the next in order.

**Fix.** By [the rule for slow members](../slow-members.md), a cache blames its own link only once no other member is left to try. Until then each gets the same 1.5 s.

**Cost.** A cache whose own link is the slow one tries each member, once in five minutes.

**Test.** `slow_members_are_left_before_reads_fail_for_as_long_as_another_may_be_quick` in `crates/mirror/src/upstream/lag.rs`, and `bugs/scripts/cache_stays_at_second_slow_member.py`.

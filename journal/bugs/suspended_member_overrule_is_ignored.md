# Members ignored the overrule of a suspended member that had restarted

Status: fixed.

**Found by** a model tester of the store of 0.8.0.

**How it showed.** C was suspended, and A and B lost power. C was overruled, confirmed a write, and restarted. A and B then served the ended history, without that write, although they heard C.

**Cause.** A peer that does not trust its disk pauses others only if it is a member, so that [a removed machine cannot stop the store](removed_member_stops_the_store.md). That was judged by its id, and a suspended member's disk has an id that is no longer listed.

**Fix.** One rule, `Membership::identify`, says which member a process is: the one with its id, or else the one at its URL, unless that has another name. A member had always applied it to itself, and now applies it to its peers.

**The same mistake elsewhere.** An overrule is refused beside a member that keeps an unrelated history, or that answers with a certificate that is not accepted. Both checks went by the name, which a suspended member lacks. They follow the rule now, and so does the check for a member that has founded a store by itself.

**Cost.** None known.

**Test.** `members_pause_for_a_suspended_one_that_was_overruled_and_has_restarted` and `an_overrule_is_refused_beside_a_suspended_member_with_an_unrelated_history` in `crates/consensus/tests/cluster/suspensions.rs`, [the seeded tests](../maintenance.md#seeded-tests), and `bugs/scripts/suspended_member_overrule_is_ignored.py`.

# After the overrule of a suspended member, two histories confirmed writes

Status: fixed.

**Found by** a model tester of the store of 0.8.0.

**How it showed.** C was suspended, and A and B lost power. C was overruled, and replaced both. When the old machines booted, they reached C but never paused, once a round trip took 16 ms or more. A and C each confirmed a put of the same key.

**Cause.** A dials C under C's new id, and hangs up when the old one answers. So the two can meet only through C's call back. C dropped that link at its next tick, since A was no member and had no stream. A dial of more than 60 ms never finished.

**Fix.** A link lasts for as long as its peer keeps calling, whichever member it means, and for the time limit of a dial after that (`Peer::is_calling`).

**Cost.** A member goes on dialling a former member for 2.5 s after that one's last call.

**Test.** `distant_members_pause_for_a_suspended_one_that_was_overruled_and_has_replaced_them` in `crates/consensus/tests/cluster/suspensions.rs`, [the seeded tests](../maintenance.md#seeded-tests), and `bugs/scripts/suspended_founder_splits_the_store.py`.

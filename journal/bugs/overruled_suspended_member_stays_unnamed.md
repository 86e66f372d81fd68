# An overruled member that had been suspended stayed without a name

Status: fixed.

**Found by** a model tester of the store of 0.8.0.

**How it showed.** A suspended member took its new id while there was no leader, and was then overruled. `member list` showed the only voter as not started. The `--members` that `member replace` printed left it out, so the new member never joined.

**Cause.** The leader takes names from its peers' reports, and has no report from itself.

**Fix.** It names itself too. An only voter does so in its first change of members, which comes before any of the operator's.

**Cost.** None known.

**Test.** `a_member_that_is_overruled_before_it_was_named_again_names_itself` in `crates/consensus/tests/cluster/suspensions.rs`, [the seeded tests](../maintenance.md#seeded-tests), and `bugs/scripts/overruled_suspended_member_stays_unnamed.py`.

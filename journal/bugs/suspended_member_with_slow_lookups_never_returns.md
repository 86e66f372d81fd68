# A suspended member with slow name lookups never returned

Status: fixed.

**Found by** a model tester of the store of 0.8.0.

**How it showed.** Each lookup of a host name took the returning member 0.3 s. After 30 s it still waited for both others, which served. 0.7.0 did not have this bug.

**Cause.** The others dial it under its new id, hang up, and dial again at each tick. Since [an earlier fix](second_url_steals_members_stream.md), such a call leaves no record. So each looked like the first call of a restarted peer, and the member replaced its own link to that peer, which was still dialling.

**Fix.** A call that is meant for another id replaces no link.

**Cost.** If such a caller has really restarted, a half-open link to it lasts until its limit of 2.5 s.

**Test.** `a_suspended_member_returns_although_it_dials_more_slowly_than_the_others` in `crates/consensus/tests/cluster/suspensions.rs`, [the seeded tests](../maintenance.md#seeded-tests), and `bugs/scripts/suspended_member_with_slow_lookups_never_returns.py`.

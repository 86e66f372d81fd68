# Two old disks from a suspension lost a write of five members

Status: fixed.

**Found by** a model tester of the store of 0.8.0.

**How it showed.** D and E were suspended, and the disks of A and B were copied. C went down, D and E returned, and a write was confirmed. After a power cut, A and B started from the copies, and C from its own disk. The three served without the write. Growing from three members to five had the same gap.

**Cause.** Recovery asks the voters that the disks list. A and B alone had committed the first promotion, so none of the three disks knew of a fourth voter.

**Fix.** A fifth voter waits until all of the first three have logged the promotion of the fourth. Two voters of five members do not both restart on their own word. [The argument](../recovery.md#growing-past-what-old-disks-know) has the options, and the case that no protocol can mend.

**Cost.** If a voter is down while a fourth gets its vote, a fifth stays unready until that one is started, suspended or removed. It says so. Each promotion to four voters is followed by one more entry in the log. The rule holds once every member runs this release.

**Test.** `a_fifth_voter_waits_for_one_that_missed_the_promotion_of_the_fourth` and `two_voters_of_five_members_do_not_both_restart_on_their_own_word` in `crates/consensus/tests/cluster/suspensions.rs`, [the seeded tests](../maintenance.md#seeded-tests), and `bugs/scripts/disks_from_suspension_lose_writes.py`. Its set-up now starts C while the fifth voter waits for it. `one_of_five_gets_its_vote_back_while_another_is_down` shows that the wait is no wider than that.

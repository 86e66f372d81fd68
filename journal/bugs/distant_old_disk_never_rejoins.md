# A distant member never rejoined from a disk on which every id was out of date

Status: fixed.

**Found by** a model tester of the store of 0.8.0.

**How it showed.** Each of three members was suspended in turn, and returned. One then started from an earlier copy of its disk. With a round trip of 80 ms it still waited for both others after 25 s, while they served.

**Cause.** All its links were refused, and the others [dropped each call back at their next tick](suspended_founder_splits_the_store.md).

**Fix and cost.** As there.

**Test.** `a_distant_member_rejoins_from_a_disk_on_which_every_id_is_out_of_date` in `crates/consensus/tests/cluster/suspensions.rs`. It has no script.

# A leader that had been blocked revoked leases that were being renewed

Status: fixed.

**Found by** a model tester who followed up other testers' leads.

**How it showed.** A leader with a frozen disk appended nothing for 18 s. As it resumed, it revoked 7 or 8 of the 40 leases whose holders kept asking it.

**Cause.** The countdowns ran while read barriers passed, although no renewal could be appended.

**Fix.** The same as for [a lost majority](lease_ends_after_lost_majority.md): time counts only between commits that prove it.

**Test.** `time_in_which_nothing_commits_does_not_count_against_a_lease` in `crates/store/tests/slow_disk.rs`. `leases_still_end_on_a_disk_that_is_always_slow` guards the other side.

**Cost.** See there.

**Tried and failed.** Nothing.

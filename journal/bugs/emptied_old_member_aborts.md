# After the upgrade, a member that returns with 0.6.0 aborts, and writers can revoke no lease

Status: fixed.

**Found by** a model tester of the operator's tools and upgrades. 0.6.0 has the abort too, with a member of 0.5.0, but not the refusals.

**How it showed.** Three members were upgraded, and a writer revoked a lease. One member then started with 0.6.0 and an empty disk, as a machine does that is set up again from its old image. The others admitted it, and it aborted with "a committed command must be readable". From then on they refused the revocations of a writer who is missing from a collection's `writers`, though that process was gone. It showed in 3 of 3 runs, and also with a disk from before the upgrade. The changelog of 0.7.0 asks for this release only of an added member. [An earlier entry](old_member_gets_vote_and_aborts.md) accepts that such a voter stops, but not that clients of the others suffer.

**Cause.** Only `member add` sets `least_version` (`crates/consensus/src/engine/members.rs:313`), so `link.rs:91` refuses no earlier member. `Peer::version` (`peers.rs`) takes the returning process's word, also after it has died, and `takes_protections` (`crates/store/src/service.rs:284`) turns false again.

**Fix.** A member that knows that all have reached this release refuses an older peer, names it in `status`, and does not lower that version. A restarted member learns it from the others, as before.

**Test.** `a_member_that_returns_with_an_older_release_than_all_had_is_refused`, and `bugs/scripts/emptied_old_member_aborts.py`.

**Cost.** Emptying a member is no way to take it back to an earlier release, once all are upgraded.

**What is left.** That knowledge is only in memory. If all the others restart together while that member is away, it is admitted as before. Recording it would add a change of members to every upgrade and founding, which was judged the greater risk.

**Since 0.8.0** the script is deleted, because it needed a process of a release that [may no longer run beside this one](../carry-less.md).

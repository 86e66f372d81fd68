# After `member add`, a writer cannot revoke its own lease

Status: fixed.

**Found by** a model tester of the changes to who may write, revoke and renew.

**How it showed.** Three members had only ever run this release, and tasks named their writer. The operator added a fourth member, and had not started it yet. For all of the 15 s that the test waited, another
writer could not revoke its own lease, which held only `/locks/mine`. It showed in 2 of 2 runs, and not with 0.6.0. The changelog of 0.7.0 announces that refusal only until all members are upgraded.

**Cause.** A member that has not been heard counts as having the oldest protocol (`crates/consensus/src/engine/peers.rs:298`). So `takes_protections` (`crates/store/src/service.rs:283`) turns false
again, and `crates/etcd/src/rights/revocation.rs:61` refuses. By reading, other writers then get the weaker guard of lines 64 and 65.

**Fix.** The record of an added member holds the protocol that all members had reached. It counts as having that one, and a process with an older one is refused by name. So adding a member never lowers what the store may log.

**Test.** `an_added_member_never_lowers_the_version_that_all_have_reached` and `bugs/scripts/added_member_forbids_revocations.py`.

**Cost.** One more field in the membership. Once all members run this release, a new one must too.

**What failed.** A flag in the state was rejected unbuilt. It would not have kept an older member from the command that it cannot read.

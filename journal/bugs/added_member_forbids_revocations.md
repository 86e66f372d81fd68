# After `member add`, a writer cannot revoke its own lease

Status: open.

**Found by** a model tester of the changes to who may write, revoke and renew.

**How it showed.** Three members had only ever run this release, and tasks named their writer. The operator added a fourth member, and had not started it yet. For all of the 15 s that the test waited, another
writer could not revoke its own lease, which held only `/locks/mine`. It showed in 2 of 2 runs, and not with 0.6.0. [The changelog](../../CHANGELOG.md) announces that refusal only until all members are upgraded.

**Cause.** A member that has not been heard counts as having the oldest protocol (`crates/consensus/src/engine/peers.rs:298`). So `takes_protections` (`crates/store/src/service.rs:283`) turns false
again, and `crates/etcd/src/rights/revocation.rs:61` refuses. By reading, other writers then get the weaker guard of lines 64 and 65.

**A fix that has not been built.** Keep a flag in the state and in the snapshot's header, which any protected revocation sets, as `has_packed_log` does for packed values. `member add` first logs such a
revocation of no lease, while every member is known to read it. A flag in memory would be lost at a restart. Passing over unheard learners would give one of 0.6.0 a command that it cannot read.

**Test.** `bugs/scripts/added_member_forbids_revocations.py`, which is expected to fail.

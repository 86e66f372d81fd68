# After an overrule by 0.4.0, upgraded members gave up later writes

Status: fixed.

**Found by** a model tester of this release's fixes.

**How it showed.** A cut-off member of 0.4.0 was overruled, and the upgraded majority then confirmed a write. When they met, the majority moved that write to `aside-*` unasked and joined, even if it had removed the founder.

**Cause.** 0.4.0 records neither the founder, nor the time, nor where its log ended. So a write after such an overrule looks like one before it, and members joined every such overrule.

**Fix.** A member with any data stops for it instead, keeps that data, and names both ways out (`crates/consensus/src/engine/rivals.rs`).

**Test.** `no_write_is_given_up_for_an_overrule_of_which_no_voter_has_a_record` in `crates/consensus/src/engine/mixed_releases.rs` failed without the fix. It replaces a test that demanded the joining.
The script is `bugs/scripts/overrule_of_old_release_drops_later_writes.py`, which needs `$RELEASED`.

**Cost.** After an overrule by 0.4.0, an upgraded member of the former history must be emptied even if it took no write since. If the founder has restarted as the only voter, nobody serves until then.
A majority that has removed the founder stops too while others of that overrule run, since it cannot tell who the founder was.

**Tried and failed.** Nothing else was built. Stopping only a process that has served would lose the write at its next restart.

**Since 0.6.0,** [no process of a release before 0.5.0 may run beside the others](../one-protocol.md). So the script and the tests that needed one are deleted.

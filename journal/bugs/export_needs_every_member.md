# After an overrule, an export failed at its end

Status: fixed.

**Found by** a model tester of the operator's tools. No release has it.

**How it showed.** Two of three members were lost and the third was overruled. An export copied everything, and then failed with "a member is older than 0.5.0, or has not been heard from". Neither the manual nor the changelog named that case.

**Cause.** The store [becomes read-only](move_misses_later_write.md) only if every member is known to understand that. An overrule starts a new engine, which had forgotten the lost members' versions.

**Fix.** What a process knows of versions outlives its engine.

If no running process has ever heard from a member, that one may be of 0.4.0 and could not read the command. The refusal is then right. It now says what to do, and the changelog lists it, with the role that an import needs at an etcd that checks rights.

**Test.** `an_overruled_member_still_knows_the_versions_of_the_lost_ones` in `crates/consensus/tests/cluster/versions.rs`, and `bugs/scripts/export_needs_every_member.py`.

**Cost.** None.

**Tried and failed.** Nothing. The refusal still comes after the copy, because etcd's API can ask only for the right to raise an alarm. It loses nothing, and leaves the source writable.

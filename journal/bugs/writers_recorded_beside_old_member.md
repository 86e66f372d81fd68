# Writers recorded beside old member

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** `collections apply` with `writers` succeeds if it reaches the member that still runs 0.5.0, and a writer that is not named then writes the kind through that member. It takes an operator's step during the upgrade, which the changelog says is refused.

**Cause,** with the lines of e512f444. The only check is in the upgraded member that takes the write (crates/store/src/values/mod.rs:79-82). crates/tidemark/src/collections.rs:130 sends it to whichever endpoint answers first.

**Fix.** `collections apply` asks its server's release first, and refuses `writers` if that is 0.5.0. Later members refuse for themselves.

**Test.** `writers_are_not_recorded_through_a_server_of_0_5`, and `bugs/scripts/writers_recorded_beside_old_member.py`.

**Since 0.8.0** the script is deleted, because it needed a process of a release that [may no longer run beside this one](../carry-less.md). So is any test of that mix.

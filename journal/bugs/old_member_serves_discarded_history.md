# During an upgrade, `tidemark resolve` succeeds while a member of 0.5.0 goes on confirming writes in the discarded history

Status: fixed.

**Found by** a model tester of the operator's commands.

**How it showed.** Two of three members were upgraded. The third, of 0.5.0, was cut off and overruled. When the network healed, the two paused, and the
operator ran the `resolve --keep --discard` that they print. It exited with 0, and said of the old member only "not reached: it is a cache, or a member that
must be upgraded first". Ten seconds later all three passed `/readyz`, both histories confirmed writes, and each one's consistent reads lacked the other's.
So the command itself ends the pause that kept two histories in touch from both serving. The manual says that the promises hold throughout an upgrade, and
that a discarded history's members give it up. It showed in 3 of 3 runs, and not with that member upgraded.

**Cause.** The kept history's members stopped pausing once their rival was discarded, although a member of 0.5.0 ignores that verdict.

**Fix.** They stay paused, and say why, while they hear a member of 0.5.0 that has a leader in a discarded history. `tidemark resolve` then fails with that reason.

**Test.** `resolving::the_kept_history_pauses_while_a_member_of_0_5_0_runs_the_discarded_one`. The script is `bugs/scripts/old_member_serves_discarded_history.py`.

**Cost.** The pause lasts until that member is stopped or upgraded.

**Tried and failed.** Nothing.

**Since 0.8.0** the script takes 0.7.0 for the earlier release, because no older one [may run beside this one](../carry-less.md).

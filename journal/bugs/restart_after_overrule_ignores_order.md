# An overruled member that restarts does not serve after `found --from-disk`, as the manual says it would

Status: open.

**Found by** a model tester of the operator's tools.

**How it showed.** Two of three members were gone for good. The third was overruled, and restarted before it had a second voter. The manual says that such a restart needs `tidemark found --from-disk`. 20 s after that command, the member still waited for the two that were gone, in 2 runs of 2. It served if both were started with empty directories, and so it did after a second overrule, which its message suggests. It takes an operator's step.

Two other steps of the manual failed as written, in one run each. After an overrule, "remove the members that are gone, add new ones" is refused at the last removal. After a restore with one member that cannot start, `found --from-disk` waits, and once it is stopped, `member remove` fails and asks for it. A second `found --from-disk` then succeeds, with the absent member still listed.

**Cause.** An only voter must hear every learner that is not being removed (crates/consensus/src/recovery.rs:156), and an overrule keeps the lost members as learners. The order is looked at only after that poll (`reconsider_trust` in crates/consensus/src/engine/lifecycle.rs). So it is not enough in the case that an overrule is for.

**The two other steps** are mended in the manual, and each worked in one run. It now says `tidemark member replace` after an overrule, and to remove an absent member while `found --from-disk` waits.

**Tried and failed.** With the order, an only voter did without the learners that were silent. The script passed. But a copy of that disk looks the same after the learners have become voters. With such a copy, the others down, and an order from an operator who did not know, the member served without a confirmed write, and confirmed another under the same history. Today it waits. A second overrule is safer there, since it starts a new history, and members that hold more pause. So the manual asks for that.

**Test.** `bugs/scripts/restart_after_overrule_ignores_order.py`, which is expected to fail.

# A leader that woke after an overrule never rejoined

Status: fixed.

The fix below has been replaced: [only the operator chooses between histories](../choosing-a-history.md).

**Found by** two model testers, independently.

**How it showed.** The leader hung, and another member was overruled. The leader woke, said that it had taken writes since, and advised emptying one side. No client had called it.

**Cause.** On waking it still led, and logged its own probe for the leases. Every logged command counted as a write since the overrule.

**Fix.** What a process logged as leader and has not committed does not count. See rule 4 of [the overrule](../recovery.md#the-overrule).

**Test.** `overrules::what_a_leader_logs_alone_does_not_keep_it_from_joining_an_overrule` in `crates/consensus/tests/cluster` failed without the fix. The script is `bugs/scripts/woken_leader_claims_writes.py`.

**Cost.** None.

**Tried and failed.** Nothing.

**Since 0.6.0,** which works otherwise here, the test is `what_a_leader_logs_alone_is_given_up_only_on_the_operators_order`.

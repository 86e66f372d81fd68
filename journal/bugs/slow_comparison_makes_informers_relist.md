# After an upgrade, a slow or refused comparison counts as a difference

Status: open.

**Found by** a model tester of storms in miniature.

**How it showed.** Informers should relist after a change of kube-apiserver only if an object of their resource differs. Unchanged config maps got 410 when the new server's list took 32 s, and when it got 429 four times within about a second. The second was noted in etcd as a difference. Secrets beside them resumed.
This may be why 5.3% of the pods' informers relisted in [an upgrade at full size](../where-the-time-goes.md#an-upgrade-of-kube-apiserver).

**Cause.** `crates/gateway/src/kinds/upgrade.rs` has one deadline for the whole list, and takes a failed comparison for an unequal one.

**Fix.** Not tried yet. Retry after `Retry-After`, and time each page in place of the list.

**Test.** `bugs/scripts/slow_comparison_makes_informers_relist.py`, which is expected to fail.

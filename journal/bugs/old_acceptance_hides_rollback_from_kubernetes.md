# In front of kube-apiserver, an old acceptance lets an update from a lost version through

Status: fixed.

**Found by** a model tester of 0.8.0.

**How it showed.** A disk with an earlier acceptance was put back after a rollback. A PUT from the version in between got 200, and replaced a confirmed config map.

**Cause.** The same as in [the first such bug](old_acceptance_hides_second_rollback.md).

**Fix.** The same as in [the first such bug](old_acceptance_hides_second_rollback.md).

**Test.** `an_acceptance_on_a_disk_that_is_put_back_ends_no_later_alarm`, and `bugs/scripts/old_acceptance_hides_rollback_from_kubernetes.py`.

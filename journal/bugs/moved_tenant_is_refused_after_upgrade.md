# After an upgrade, a tenant whose retired prefix had been deleted was refused

Status: fixed.

**Found by** a model tester of [the rule that follows a tenant's moves](record_forgets_its_tenant.md), before its release.

**How it showed.** 0.7.0 moved a tenant, and the operator deleted the old prefix with its record. The upgraded cache answered 429 for good, and the command that it named failed. The first tenant met the same after one stray write under `/registry/`.

**Cause.** A second tenant had to prove its move, and any object made a prefix count as served.

**Fix.** Only evidence counts, for every tenant alike: a record, or objects under a prefix that has never had one.

**Test.** `a_stray_object_under_a_deleted_prefix_does_not_stop_its_successor`, and the script with its two cases.

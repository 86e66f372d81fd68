# One request deleted all declared namespaces

Status: fixed.

**Found by** a model tester, before any release had it.

**How it showed.** `DELETE /api/v1/namespaces` deleted every namespace object. kube-apiserver answers 405.

**Cause.** Every stored collection got the verb. Kubernetes withholds it from namespaces.

**Fix.** So do we.

**Test.** `bugs/scripts/deletecollection_deletes_all_namespaces.py`, and `declared_namespaces_are_deleted_only_one_at_a_time` in `crates/kube`.

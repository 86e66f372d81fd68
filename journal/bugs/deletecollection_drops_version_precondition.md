# The deletion of a collection ignored a precondition in its query

Status: fixed.

**Found by** a model tester, before any release had it.

**How it showed.** With no body and an old `resourceVersion`, it deleted a newer object. kube-apiserver answers 409.

**Cause.** We gave the option only to the list. With no body, kube-apiserver reads the query a second time, as the options of each deletion.

**Fix.** The option is refused, as it is for one object. A precondition in the body works.

**Test.** `bugs/scripts/deletecollection_drops_version_precondition.py`, and `what_is_not_supported_is_refused_by_name` in `crates/kube`.

# An immutable secret's type could be changed

Status: fixed.

**Found by** a model tester, before any release had it.

**How it showed.** A patch of `type` got 200. kube-apiserver answers 422.

**Cause.** Kubernetes fixes the type of every secret by another rule than `immutable`, and we had only the latter.

**Fix.** `immutable` covers the type too. Other secrets' types are still not checked.

**Test.** `bugs/scripts/immutable_secret_changes_type.py`, and `TestBuiltInKindsAreWrittenAsByKubeAPIServer` in compat/suite.

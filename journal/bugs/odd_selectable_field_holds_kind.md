# A selectable field with an odd name made every read of its kind fail

Status: fixed.

**Found by** a model tester of the cache in front of Kubernetes.

**How it showed.** A CRD had the selectable field `.spec.from->to`. Every list of that kind was held for 10 s and got 429, for good.

**Cause.** The name went into a URL unescaped. That error counted as no answer from kube-apiserver, and reads were held for as long as there was none.

**Fix.** The name is escaped. Whatever keeps the cache from locating a kind for 3 s while a kube-apiserver is ready now has the kind's reads passed on.

**Test.** `TestGatewayServesAKindWhoseSelectableFieldNeedsEscapingInAURL` in `compat/suite` and `a_kind_about_which_a_ready_server_never_answers_is_passed_on` in `crates/gateway` failed without the fix. The script is `bugs/scripts/odd_selectable_field_holds_kind.py`.

**Cost.** None known.

**Tried and failed.** Nothing.

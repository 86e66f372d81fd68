# Watchers stayed silent while kube-apiserver refused both a list and a change

Status: fixed.

**Found by** a model tester of the cache in front of Kubernetes.

**How it showed.** With a conversion webhook down and kube-apiserver restarted, a watch had neither a write nor an error after 330 s.

**Cause.** The clock that ends a stalled history ran only while the kind was listed.

**Fix.** It always runs: 5 min for any wait, and 10 s from the first refusal. A refusal by a kube-apiserver that is not ready does not count, since a starting one refuses what it will soon allow.

**Test.** `a_change_is_not_awaited_for_ever_while_no_kube_apiserver_lists_the_kind` in `crates/cache` failed with the fix taken out. The script is `bugs/scripts/unshown_change_silences_watchers.py`.

**Cost.** Nothing that was measured.

**Tried and failed.** Nothing.

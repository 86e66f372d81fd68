# Unpublished namesake keeps replaced authority

Status: fixed.

**Found by** a model tester of caches in front of kube-apiserver.

**How it showed.** The replaced CA stays trusted with no time limit, although kube-apiserver is ready and the cache has a probe from it: its administrator gets 401 there, and lists and *writes* secrets through the cache. It takes an operator's step (a CA is replaced in one step by one of the same name) during an ordinary fault (an admission webhook for config maps is down; a full etcd should do the same).

**Cause.** A key's probe was shown only if the published list had a namesake. kube-apiserver publishes that list by an ordinary write, which can fail.

**Fix.** The cache shows every probe that it has, and a refusal always counts.

**Test.** `a_refused_probe_counts_although_no_namesake_is_published` in `crates/gateway`, and `bugs/scripts/unpublished_namesake_keeps_replaced_authority.py`.

**Cost.** One refused request at each kube-apiserver every 5 s, for each probe.

**Not covered.** A cache with no probe from the old key, whose `--ca` still has that key, sees no sign of the replacement until kube-apiserver can publish it. Demanding a probe for every key would close that, and stop every installation that has none.

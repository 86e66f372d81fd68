# A forwarded resume keeps the objects of another etcd

Status: fixed.

**Found by** a model tester of caches in front of kube-apiserver.

**How it showed.** The manual promises 410 for a watch from before its resource's return from another etcd. An informer that had listed the other etcd's objects resumed with no 410, and kept two objects that a list lacks. The same cache gives that resume 410 from memory. It takes an operator's step (an override is removed), a forwarded watch (here by impersonation), and a revision of the other etcd that is later than kube-apiserver's restart. It showed in 2 of 2 runs, and not in the control. 0.6.0 has it too.

**Cause.** Only the follower adds the location note to the kind's date (`crates/cache/src/gateway/shown/follower.rs:160`). The routes get the date without it (`crates/gateway/src/kinds/supplier.rs:426`), and forwarded resumes go by those (`crates/gateway/src/gateway/old_forms.rs:43`).

**Fix.** Watches from memory and forwarded ones go by the same [floor](../floors.md), which is read from the store. A cache that still takes the resource to lie elsewhere [looks again first](half_removed_override_expires_every_watch.md).

**Test.** `a_kind_in_another_etcd_has_a_floor_as_soon_as_any_cache_has_found_it_back` in `crates/gateway`, and `bugs/scripts/forwarded_resume_crosses_end_of_override.py`.

**Cost.** None.

# A cache that keeps running resumes a watch across the end of an etcd override, until it next looks for the resource

Status: fixed.

**Found by** a model tester of the floors in front of kube-apiserver.

**How it showed.** Pod templates lay in another etcd, which was 150 revisions ahead, and the cache had noted an informer's revision there. kube-apiserver restarted without the override, and etcd passed that revision. The informer resumed with no 410, and held two templates that no list had. The manual promises 410 after a "return from another etcd". That came 22 s later, when the cache found the resource back. By reading, it can take 2 min. It showed in 2 of 2 runs, on 1.34 and 1.37, and not if the cache restarts too. The build before fa2525c1 has it too. So has 0.6.0, where the later resume got no 410 either.

**Cause.** `leave_old_form` (`crates/gateway/src/gateway/old_forms.rs:57`) applies no floor while the cache's last finding is `Elsewhere`. A restart of kube-apiserver does not end the pause before the next look (`pause_after_look`), which grows to 2 min. Unlike in [the open bug](resume_from_unnoted_revision_of_other_etcd.md), the revision is noted and lies below the floor.

**Fix.** An override ends only with a new process of kube-apiserver, and the cache's own connections already name theirs. When one leads to a new process, the cache looks again for every resource that lay elsewhere, and a resume from below the floor waits for that look. The floor still applies [only where the cache has itself found the resource](half_removed_override_expires_every_watch.md).

**Not covered.** By reading, a cache with several kube-apiservers goes by the one that it asked. If that one still had the override, the finding stood until the next process appeared or the pause ended. [It now ends with that process](resume_across_return_at_second_apiserver.md).

**Cost.** One more look for each such resource at each restart. A look needs the store. So if kube-apiserver restarts while the cache is cut off from it, those resumes get 429 until it is back.

**Test.** `a_kind_in_another_etcd_has_a_floor_as_soon_as_kube_apiserver_restarts_without_it` in `crates/gateway`, which fails without the fix, and `bugs/scripts/running_cache_resumes_across_return.py`.

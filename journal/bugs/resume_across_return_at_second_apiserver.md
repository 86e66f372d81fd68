# A cache with two kube-apiservers resumes a watch across the end of an etcd override

Status: fixed.

**Found by** a model tester of the latest fixes.

**How it showed.** The second of a cache's `--apiservers` started without the override, and the first was killed 4 s later. A resume got no 410, and the informer kept two objects that no list had. The cache noticed 54 s later.

**Cause.** [The last fix](running_cache_resumes_across_return.md) looks for the resource again when a new process appears. By reading, that look can go to the old process, and its finding then stands for up to 2 min.

**Fix.** The cache also looks again when a kube-apiserver becomes ready or unready, or when its last connection to a process closes (`Lineup` in `crates/gateway/src/apiservers/process.rs`). So a finding ends with the process that it came from. As before, a resume from below the floor waits for that look.

**Not covered.** By reading, while kube-apiservers with and without the override are both ready, the cache goes by the one that it asked, and forwards to either. A client of those servers themselves fares no better.

**Cost.** One more look for each such resource at each of those changes. While a look cannot finish, as when the store or every kube-apiserver is away, those resumes wait 10 s and get 429.

**Test.** `a_kind_in_another_etcd_has_a_floor_as_soon_as_the_last_kube_apiserver_with_the_override_leaves` in `crates/gateway`, which fails without the fix, and `bugs/scripts/resume_across_return_at_second_apiserver.py`.

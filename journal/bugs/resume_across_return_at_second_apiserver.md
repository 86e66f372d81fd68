# A cache with two kube-apiservers resumes a watch across the end of an etcd override

Status: open.

**Found by** a model tester of the latest fixes.

**How it showed.** The second of a cache's `--apiservers` started without the override, and the first was killed 4 s later. A resume got no 410, and the informer kept two objects that no list had. The cache noticed 54 s later.

**Cause.** [The last fix](running_cache_resumes_across_return.md) looks for the resource again when a new process appears. By reading, that look can go to the old process, and its finding then stands for up to 2 min.

**Fix.** None has been tried. A finding could end with the process that it came from.

**Test.** `bugs/scripts/resume_across_return_at_second_apiserver.py`, which is expected to fail.

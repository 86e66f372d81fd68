# `tidemark verify` blamed a cache for a late kube-apiserver

Status: fixed.

**Found by** a model tester of the new command or setting. It was in no release.

**How it showed.** kube-apiserver's link to etcd stalled for 40 s. The cache rightly delivered a write, and `verify` reported a difference.

**Cause.** Any event that one side lacked for 30 s was a difference, whichever side that was.

**Fix.** If only the cache has it, the watch counts as unverified. A kube-apiserver that passes the revision without the event still shows a difference.

**Test.** `only_a_late_cache_is_a_difference`, and `bugs/scripts/verify_blames_cache_for_late_apiserver.py`.

# With only the API, no watch resumes while etcd is down, though kube-apiserver resumes it

Status: fixed.

**Found by** a model tester of caches with only the Kubernetes API.

**How it showed.** etcd was killed. For all the 30 s that were tried, a resume got 429 from the cache, and its missed event from kube-apiserver. A list at revision 0 was forwarded, after 2 to 4 s. The manual says that a read is forwarded if its review fails, and that a watch with a revision is forwarded when etcd loses its quorum. It showed in 3 of 3 runs, on 1.34 and 1.37, and ended when etcd returned. It passes with etcd running, on the build before 77cb7962, and on 0.6.0.

**Cause.** Since [the last fix](revocation_missed_until_readyz_fails.md), no review counts while etcd is down. `crates/gateway/src/route.rs:123` then refuses a resume, and does not forward it, if kube-apiserver "is starting". That only means that none is ready, which also holds for a whole outage of etcd.

**Fix.** A kube-apiserver whose `/readyz` passes but for etcd no longer counts as starting, so the resume is forwarded. The health check already asked that. Reviews count as before.

**Cost.** None. While etcd is down, a read still waits for its review to fail before it is forwarded.

**Test.** `a_resume_with_no_review_is_left_to_a_kube_apiserver_that_lacks_only_etcd` in `crates/gateway`, which fails without the fix, and `bugs/scripts/etcd_outage_refuses_resumes.py`.

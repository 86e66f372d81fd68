# A slow access review turns a resume that memory could serve into a 410

Status: open.

**Found by** a model tester of storms in miniature.

**How it showed.** After kube-apiserver's restart, only the cache had the past. The same resume got its two events before and after, and 410 while access reviews took 3 s. It also happened with no relay, in three runs on a starved machine.

**Cause.** `crates/gateway/src/route.rs` forwards a resume that has no review after 2 s, and passes kube-apiserver's 410 on. By reading, it does the same while etcd is down.

**Fix.** Not tried yet. Answer 429 if a resume that was forwarded only for lateness is refused as too old, and memory has or is fetching that revision.

**Test.** `bugs/scripts/slow_review_expires_resume.py`, which is expected to fail.

# One reset connection expired a quiet kind's resumes

Status: fixed.

**Found by** a model tester of the known issues.

**How it showed.** After a cache's restart and a compaction of etcd, its connection to kube-apiserver was reset while it asked whether a kind had been quiet. The watcher got 410, and so did later resumes from that revision, which kube-apiserver served.

**Cause.** A watch at kube-apiserver that just ended was taken for its word that it had forgotten that time, and the cache remembered this.

**Fix.** Only a refusal, a bookmark or kube-apiserver's own end of the watch is an answer. After anything else the cache asks again.

**Test.** `a_look_back_that_breaks_off_finds_nothing_forgotten` in `crates/cache`, and `bugs/scripts/unanswered_look_back_expires_quiet_kind.py`.

**Cost.** Such a resume waits, and then gets 429, while kube-apiserver does not answer.

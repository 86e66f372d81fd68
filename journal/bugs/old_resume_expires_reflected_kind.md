# Old resume expires reflected kind

Status: fixed.

**Found by** a model tester of caches with only the Kubernetes API.

**How it showed.** After that client's 410, an informer that resumes from seconds ago gets 410 too. It takes plain use (a cache restarts, etcd is compacted as usual, and one client has an old revision).

**Cause,** with the lines of e512f444. cache/src/gateway/reflected/past.rs:47-62. kube-apiserver's watch cache replays changes from before the compaction, the exact list before the first of them gets 410, and `(floor, lowest) = (last, last)` gives up the whole past for good.

**The same mistake elsewhere.** A lone informer is hit too, if only the margin (line 38) reaches before the compaction. Seen once, by hand.

**Fix.** A list that etcd has compacted rules out only the resumes from before its own revision, and is tried again without the margin. A list that fails otherwise rules out nothing.

**Cost.** Each further resume that is too old can cost another replay.

**Test.** `nobody_resumes_from_before_a_definition_or_without_the_replaced_versions`, whose new line was not run without the fix, and `bugs/scripts/old_resume_expires_reflected_kind.py`.

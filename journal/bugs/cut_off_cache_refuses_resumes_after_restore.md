# After a restore, a cache that is cut off from the store refuses resumes that it should pass on

Status: open.

**Found by** a model tester of the latest fixes.

**How it showed.** A cache in front of kube-apiserver had noticed a restore of etcd, and the two minutes of doubt were over. Then it alone was cut off from etcd. It passed lists on, but 5 of 5 resumes of events on new connections got 429, "the store's revision is not known". That is no 410, so a client has no reason to list again. Without the restore they are served. The script takes two and a half minutes.

**Cause.** [The fix for passed-on reads across a restore](passed_on_reads_cross_noticed_restore.md) (7c1b76cf) brought it. By reading: once the cache has counted a restore, and for as long as it runs, `crates/gateway/src/gateway/dispatch.rs` asks whether the store has reached a resume's revision. A cache that is cut off cannot tell for one later than its own. That fix stays, because the bug that it fixed was a wrong answer.

**Tried and failed.** Nothing was tried: it was found too shortly before the release.

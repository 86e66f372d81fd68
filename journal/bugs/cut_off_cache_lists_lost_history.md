# A cache that was cut off during a restore of etcd listed the lost history

Status: fixed.

**Found by** the model that fixed [the same for resumes](cut_off_cache_serves_lost_history.md), which left this as a documented limit.

**How it showed.** A cut-off cache answered `resourceVersion=0`, "not older than" and serializable reads from what it had. An informer could list there after a restore without a bump,
resume at another cache once the operator had accepted the restore, and keep lost objects for good.

**Cause.** Those reads asked for no proof at all, although their answers hand out a revision.

**Fix.** In front of etcd every read from memory waits for a probe that was sent after it arrived. [The journal](../restores-of-etcd.md#reads-of-any-age) has the cost, and the rules that lost.

**Test.** `restored_etcd::a_cache_that_is_cut_off_serves_no_state_of_any_age`.

# After a server restarted on a quiet store of its own, informers listed in a loop

Status: fixed. No release had it.

**Found by** the author of [the count for other stores](uncounted_resume_in_other_store.md), and reproduced in a review.

**How it showed.** Config maps lay in a second etcd, and kube-apiserver restarted. Three of three watches from new lists got 410, until that etcd's next write. kube-apiserver alone served all three.

**Cause.** A resume from R is [counted](../counting-a-resume.md) by a watch from R−1, which a server that started at R refuses. The cache cannot write to that store, so each new list was at R again.

**Fix.** Before that 410, the cache compares exact lists at R−1 and R. If at most one object differs, it no longer counts resumes from R.
Lists would not show a key that a nested transaction both creates and deletes. But kube-apiserver 1.34 loses that deletion in its own watch cache, so the count does not show it either.

**Test.** `bugs/scripts/uncounted_resume_in_other_store.py` failed without the fix. `a_second_resume_at_a_restarted_server_is_served_if_exact_lists_differ_in_one_object` in `crates/gateway` has the cases that must still be refused.

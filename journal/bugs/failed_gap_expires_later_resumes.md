# One failed read of a gap in etcd's past made later resumes "too old"

Status: fixed.

**Found by** a model, by reading, after [the same fault in the window's past](failed_fetch_expires_resume.md).

**How it showed.** Only in its test. In front of kube-apiserver, a restarted cache reads from etcd the few revisions that a full watch cache has dropped. If that read failed, its client got 410, and so did every later one from before that point.

**Cause.** `Mirror::read_gap` ended early both for a failure and where etcd had no more, and `Sources::ask` took either for the end of the kind's past.

**Fix.** It says which. After a failure the cache keeps what it has read, and tries again in 2 s. The seventh failure in a row counts as the end, since only 410 makes a client list again.

**Test.** `a_failed_read_of_a_gap_ends_the_past_only_if_it_keeps_failing` in `crates/cache`.

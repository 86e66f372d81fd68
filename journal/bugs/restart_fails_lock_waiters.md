# After a plain restart of etcd and its cache, those who wait for a lock or an election fail

Status: fixed.

**Found by** a model tester of restarts and rollbacks of etcd.

**How it showed.** `etcdctl lock` and `etcdctl elect` each had a holder and a waiter at a cache. etcd and the cache crashed and started again, with nothing lost. Both waiters exited with `required revision has been compacted`, so nobody took over when the holders resigned. In one run with `etcdctl elect -l`, that exited too. [The manual](../../docs/guarantees.md#after-a-restore-of-etcd) allows "too old" here, but the changelog names only a relist as its cost. It showed in 3 of 3 runs, and not if only the cache restarted. 0.6.0 does not have it.

**Cause.** Go's `concurrency` package waits with a watch of the key ahead of its own, and gives up if that is cancelled. The watch resumes below the floor (`crates/mirror/src/restores/judge.rs:343`), and `may_be_of_replaced` (`crates/etcd/src/watch/create.rs:81`) refuses it. The keys of locks are exempt only from the check of compares.

**Fix.** Unless there is evidence of a restore, a watch of one key is served if that key was named after its lease at the watch's revision (`crates/etcd/src/lock_waiters.rs`). Such a key has the same holder in every history, and the watch will bring its deletion.

**Test.** `TestFencesAndLockWaitersOutlastAPowerCut`, and `bugs/scripts/restart_fails_lock_waiters.py`.

**Cost.** One read of etcd for each watch of one key that would be refused. After a real rollback, an observer can keep a lost proclamation until the next. One that waits for a first leader watches a prefix, which is still too old.

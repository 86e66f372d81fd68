# A cache that starts right after a rollback of etcd later resumes a watch from the lost history

Status: open.

**Found by** a model tester of restores of etcd, forwarded reads and locks.

**How it showed.** etcd started from an older copy of its disk while no cache ran. Then a cache started, and then the writers. A client resumed once etcd had passed its revision. It kept five lost pods and never got five new ones, with no error. [The manual](../../docs/guarantees.md#after-a-restore-of-etcd) says that earlier revisions are too old after such a restart. [The journal](../restores-of-etcd.md#the-floor) lists this case as left. It showed in 3 of 3 runs, and not if the writers started first. 0.6.0 has it too.

**Cause.** `crates/mirror/src/restores/judge.rs:255` sets the floor to etcd's present revision. Every lost revision is above that of the old disk, so a floor that is set before the first write covers none of them.

**Test.** `bugs/scripts/prompt_cache_resumes_across_rollback.py`, which is expected to fail.

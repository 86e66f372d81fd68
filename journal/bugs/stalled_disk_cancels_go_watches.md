# A stalled disk cancels the watches of Go clients that have every member's address

Status: fixed.

**Found by** a model tester of the store's changes since 0.6.0.

**How it showed.** The manual says that a member whose disk stalls sends its clients to the others. Twelve `etcdctl lock` commands with all three addresses waited for a lock, and a follower's
file system was frozen for 6 s. 4 or 5 of them exited with `etcdserver: no leader`, although the store had a leader throughout, in 3 runs of 3. A freeze of 2 s failed none, and 0.6.0 passes.

**Cause.** `crates/etcd/src/call.rs:394` ends a stalled member's streams with `NoLeader`, also those without `hasleader`. etcd's Go client takes that error as final, and closes every watch of the stream
in place of resuming it at another member.

**Fix.** A stream that does not ask for a leader ends with "not serving", after which the client resumes its watches.

**Cost.** None.

**Test.** `bugs/scripts/stalled_disk_cancels_go_watches.py`.

# A follower with a slow disk refuses each write, which the manual does not say

Status: fixed.

**Found by** a model tester of the store's changes since 0.6.0.

**How it showed.** The manual says that a follower refuses each write once if its processor or link is sick. The changelog says that clients wait for a member's disk unless it stalls.
A follower whose syncs took 0.4 s refused 10 of 10 different puts while it passed `/readyz`, in 2 runs of 2. 0.6.0 takes all ten.

**Cause.** `is_worse_than_others` in `crates/store/src/service.rs:558` now includes a sick disk, and `docs/storage.md:62` was not changed.

**Fix.** A sick member no longer refuses writes. It told a retry by its hash, which failed for every client that does not repeat the same bytes. Sick leaders are still replaced, and caches still leave a sick member.

**Test.** `a_sick_follower_takes_each_write` and `bugs/scripts/slow_disk_refuses_writes.py`.

**Cost.** A client that writes straight to a sick follower waits for it, as in etcd. [With half its link](../sick-members.md), that was a p99 of 2 s in place of 165 ms.

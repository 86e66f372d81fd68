# A follower with a slow disk refuses each write, which the manual does not say

Status: open.

**Found by** a model tester of the store's changes since 0.6.0.

**How it showed.** The manual says that a follower refuses each write once if its processor or link is sick. The changelog says that clients wait for a member's disk unless it stalls.
A follower whose syncs took 0.4 s refused 10 of 10 different puts while it passed `/readyz`, in 2 runs of 2. 0.6.0 takes all ten.

**Cause.** `is_worse_than_others` in `crates/store/src/service.rs:558` now includes a sick disk, and `docs/storage.md:62` was not changed.

**Test.** `bugs/scripts/slow_disk_refuses_writes.py`.

# A member that caught up by a snapshot made an edge answer 410

Status: fixed.

**Found by** a model tester of 0.7.0.

**How it showed.** An edge and a follower were cut off together, and nothing was compacted. While the follower read its snapshot, resumes at the edge got 410, and they still did 5 s after all was well.

**Cause.** A member frees its events before it reads a snapshot, which brings them back. Watches waited for that, but the source of slices took the raised floor for final, and refused joins as too old. The edge remembered that refusal.

**Fix.** While it reads a snapshot, a member refuses every join as "not yet" (`Source::join`), so the edge asks again or elsewhere.

**Test.** `events_that_were_freed_for_a_snapshot_make_a_join_wait` in `crates/etcd/tests/front`, and `bugs/scripts/catching_up_member_expires_slices.py`.

# Given a member of etcd and then a cache's etcd port, status misses a dead member and exits with 0

Status: fixed.

**Found by** a model tester of the latest fixes.

**How it showed.** [The runbook](../../docs/runbook.md) says that `tidemark status` finds all members from one of `--endpoints`, and exits with 1 unless all nodes are ready. One of three members of an idle etcd was dead. With a live member first and a cache second, status showed only those two and exited with 0, in 9 of 9 runs. In the other order it names the dead member. A build from before 71e3107f exits with 1, though it asks at the peer URLs.

**Cause.** [The fix for a cache's port](status_through_cache_fails_for_etcd.md) empties that answer's list of members (`crates/tidemark/src/status.rs:296`). Line 204 takes the list from the last answer with the highest Raft index, even if that list is empty.

**Fix.** The list comes from the newest answer that has one.

**Test.** `TestStatusFindsAllOfEtcdFromOneMemberAndFailsOnlyIfOneIsDown`, and `bugs/scripts/status_with_cache_port_hides_dead_member.py`.

**Cost.** None.

# A million idle leases made writes ten times as slow, and deposed the leader

Status: fixed.

**Found by** a model tester of the system's limits.

**How it showed.** With a million leases that nobody touched, nine in ten writes took up to 97 to 122 ms, where they had taken 7 to 15. The healthy leader was deposed as sick. With 8 million, a lease of 60 s had not ended after 100 s.

**Cause.** Ten times a second the leader copied and walked all leases, in the same task as Raft.

**Fix.** The leader keeps the deadlines in order, and visits only the leases that have changed or run out. It finds the changes by comparing the tree of leases with its copy from the last tick, which skips the subtrees that both share. That runs on other threads than Raft's. [The options](../leases.md#an-idle-lease-costs-nothing).

**Test.** `a_tick_visits_no_idle_lease` in `crates/store/src/expiry/tests.rs`, and `a_few_edits_in_a_large_tree_take_few_comparisons` in `crates/history/src/tree/difference.rs`. The script is `bugs/scripts/many_leases_slow_every_write.py`.

**Cost.** By arithmetic the leader holds about 120 bytes for each lease, where it held 40 to 80. A new leader still visits every lease once. A lease that is renewed just before an outage may end up to 0.6 s later than before.

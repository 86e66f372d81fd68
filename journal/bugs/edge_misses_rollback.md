# An edge misses older disks

Status: fixed.

**Found by** a model tester who reproduced the known faults.

**How it showed.** All members came back from older disks while the edge was paused. It listed a lost pod, and lacked a new one.

**Cause.** An edge compared nothing but the revision.

**Fix.** It compares the events and states of its slices with the unknown server, and starts over if they differ. Otherwise it fetches the states again when they are next read. [The argument](../trust.md).

**Test.** `continuity::an_edge_starts_over_if_its_slice_differs_in_an_event_or_in_its_state`, and `a_restart_of_the_only_member_costs_no_copy_and_no_watch` for the lawful case.

**Cost.** After a restart of all members an edge fetches its slices up to twice.

**Tried and failed.** Nothing.

**Since 0.6.0,** which works otherwise here, the test is `an_edge_takes_nothing_from_an_older_disk`.

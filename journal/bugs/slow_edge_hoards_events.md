# An edge that was slower than its feed grew without limit

Status: fixed.

**Found by** a model tester of scale and overload.

**How it showed.** After one break of its stream, an edge on a link that carried 85% of its feed grew to 2.1 GB in 45 s, on 4 MB of data.

**Cause.** While it joined its slices again, it kept every live event until all missed events had come, and counted only the missed ones.

**Fix.** Both count against `--window-bytes`. Beyond that the edge starts over, and sends its watchers elsewhere.

**Test.** `crates/tidemark/tests/cluster/upstream_bounds.rs`: `an_edge_whose_missed_events_never_come_does_not_keep_the_live_ones_for_ever`.

**Cost.** An edge that would have caught up in the end now starts over.

**Tried and failed.** Nothing.

# The fleet simulator counted a lost TCP reset as watches that ended with no cause

Status: fixed.

**Found by** a model tester of the system at scale.

**How it showed.** A killed cache's one TCP reset was dropped. That node's 14 watches ended 15 s later, at its keepalive, and counted as lost.

**Cause.** The report blamed a restart only for what ended within 1 s of it.

**Fix.** A broken watch is blamed on a restart that came after the follower was last known to be current, and at most one keepalive earlier (`crates/bench/src/report/follower.rs`). Its time to fresh still runs from that restart. A watch that is closed cleanly is judged as before.

**Test.** `a_restart_explains_a_break_that_is_noticed_only_by_a_keepalive`, and `bugs/scripts/lost_reset_counts_as_lost_watch.py`.

**Cost.** None for the servers.

**Tried and failed.** Counting from the follower's last observation. A slow reader still gets old bytes after the restart, so 5 of 70 watches counted as lost.

# The fleet simulator counts a lost TCP reset as watches that ended with no cause

Status: open.

**Found by** a model tester of the system at scale.

**How it showed.** A killed cache's one TCP reset was dropped. That node's 14 watches ended 15 s later, at its keepalive, and counted as lost.

**Cause.** `crates/bench/src/report/measure.rs` blames a restart only for what ends within 1 s of it.

**Fix.** None has been tried yet.

**Test.** `bugs/scripts/lost_reset_counts_as_lost_watch.py`, which is expected to fail.

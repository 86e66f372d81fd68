# While controllers fight over a CRD's annotation, forwarded watches of its kind get no events

Status: open.

**Found by** a model tester of the latest fixes.

**How it showed.** Two clients patched an annotation of a CRD for 10 s, each with pauses of 20 ms. A forwarded watch of its kind got its events only when they stopped, up to 10.1 s after a watch at kube-apiserver, in 4 of 4 runs. None was lost. [The fix that brought this](killed_cache_leaves_floor_unraised.md) names a delay of one survey as its cost. It passes if another CRD is patched, and on a build from before b110694f. In one run with a single writer it showed at pauses of 20 ms, and not at 100 ms. A watch from memory kept up.

**Cause.** `Fence::judge` (`crates/gateway/src/passed_watch/fence.rs:87`) asks at each attempt whether the latest write to the CRD has been surveyed, and not whether the survey has passed the held event's revision. Writes that come faster than surveys keep that false. By reading, the watch ends after 35 s.

**Test.** `bugs/scripts/busy_crd_holds_forwarded_events.py`, which is expected to fail.

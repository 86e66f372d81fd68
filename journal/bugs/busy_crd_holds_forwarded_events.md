# While controllers fight over a CRD's annotation, forwarded watches of its kind get no events

Status: fixed.

**Found by** a model tester of the latest fixes.

**How it showed.** Two clients patched an annotation of a CRD for 10 s, each with pauses of 20 ms. A forwarded watch of its kind got its events only when they stopped, up to 10.1 s after a watch at kube-apiserver, in 4 of 4 runs. None was lost. [The fix that brought this](killed_cache_leaves_floor_unraised.md) names a delay of one survey as its cost. It passes if another CRD is patched, and on a build from before b110694f. In one run with a single writer it showed at pauses of 20 ms, and not at 100 ms. A watch from memory kept up.

**Cause.** `Fence::judge` (`crates/gateway/src/passed_watch/fence.rs:87`) asks at each attempt whether the latest write to the CRD has been surveyed, and not whether the survey has passed the held event's revision. Writes that come faster than surveys keep that false. By reading, the watch ends after 35 s.

**Fix.** An event waits only for the survey of the writes up to its own revision, and a forwarded list for those before it arrived. A later write cannot matter: the client then stays below that date of the CRD. An event that names no revision takes that of the cache's first proof.

**Test.** `an_event_waits_only_for_the_survey_of_earlier_writes_to_its_crd` in `crates/gateway`, and `bugs/scripts/busy_crd_holds_forwarded_events.py`.

**Cost.** None.

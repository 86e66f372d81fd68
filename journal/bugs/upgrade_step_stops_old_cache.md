# The new static pod stopped a cache of 0.7.0

Status: fixed.

**Found by** a model tester.

**How it showed.** The changelog marks taking `static-pod.yaml` as a step before the upgrade. 0.7.0 exits at its `--state-dir`, so an operator who took it on all nodes would have stopped all caches.

**Cause.** The kubelet restarts a static pod as soon as its file changes, with the image that it has.

**Fix.** The pod sets `TIDEMARK_STATE_DIR`, as the unit does. 0.7.0 only warns of it.

**Test.** `bugs/scripts/upgrade_step_stops_old_cache.py`. `TestGatewayRunsAsItsStaticPodSaysAndExportsWhatItsAlertsRead` passes the variable on.

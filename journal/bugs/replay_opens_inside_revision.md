# With only the API and Kubernetes 1.29, a resume at a new cache misses a version

Status: fixed.

**Found by** a model tester.

**How it showed.** A program changed two config maps in one transaction at etcd, and the second again at once. While kube-apiserver was decoding the second, a client resumed
at a cache that had yet to follow config maps. It got neither that version nor 410. It showed within two tries in each of three runs, one of them on 0.7.0.

**Cause.** The replay's watch [opened inside the revision](watch_inside_revision_loses_its_rest.md). It waited only until a consistent probe had passed its range, and
before Kubernetes 1.31 etcd answers that probe, however far behind the watch cache is.

**Fix.** A replay waits for the watch cache in every release, until its run is 1 s old. It cannot wait longer, since the watch cache of a quiet kind lags for minutes in
those releases. So it also reads the watch cache's revision just before it opens. If it is then sent a change at or after that, and inside its range, it ends at the next later revision,
and a new watch brings that change's revision whole (`OpenedIn` in `reflector/replay.rs`).

**Test.** `bugs/scripts/replay_opens_inside_revision.py`, in CI, which fails without the fix.

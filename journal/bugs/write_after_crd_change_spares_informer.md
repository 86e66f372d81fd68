# Write after crd change spares informer

Status: fixed.

**Found by** a model tester of caches with only the Kubernetes API.

**How it showed.** The informer gets no 410 after the CRD's change, goes on watching, and keeps every object in the old form (here without the new default) for good. It takes plain use (`kubectl apply` of a CRD and an object), in a cluster whose etcd then has no write for a little over a second.

**Cause,** with the lines of e512f444. The long watch is not held at the CRD's write (gateway/src/kinds/reflector/feed.rs:144), so until the survey has run, watchers get events in the old form at revisions after it. The new plan then often ends them cleanly and not with 410 (kinds/routes.rs:390). The next run sets `defined_at` to its own start (kinds/reflector/mod.rs:198), and a resume from exactly that revision is served (cache/src/gateway/reflected/source.rs:59, :110).

**The same mistake elsewhere.** By reading, a cache that starts after the change takes the CRD's own revision for `defined_at` (kinds/mod.rs:283, :309), so it serves such a resume however busy etcd is.

**Fix.** A custom kind's list, changes and bookmarks wait in `reflector/definition.rs` until a consistent list has shown that its CRD was unchanged at their revision. So no client holds the old form at or after the CRD's write, and every cache refuses a resume from before it.

**Cost.** A custom kind's events wait for a list of one CRD and of one APIService, which all waiting events share. By reading, that is up to about 0.2 s. It was not measured. A deleted kind now gets 2 s for its last deletions, not 1 s.

**Test.** `TestManagedClusterTrustsNoConnectionForAnother` ("no change passes that of its CRD"), which fails on 0.6.0, and `bugs/scripts/write_after_crd_change_spares_informer.py`.

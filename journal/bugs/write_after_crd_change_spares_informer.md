# Write after crd change spares informer

Status: open.

**Found by** a model tester of caches with only the Kubernetes API.

**How it showed.** The informer gets no 410 after the CRD's change, goes on watching, and keeps every object in the old form (here without the new default) for good. It takes plain use (`kubectl apply` of a CRD and an object), in a cluster whose etcd then has no write for a little over a second.

**Cause,** with the lines of e512f444. The long watch is not held at the CRD's write (gateway/src/kinds/reflector/feed.rs:144), so until the survey has run, watchers get events in the old form at revisions after it. The new plan then often ends them cleanly and not with 410 (kinds/routes.rs:390). The next run sets `defined_at` to its own start (kinds/reflector/mod.rs:198), and a resume from exactly that revision is served (cache/src/gateway/reflected/source.rs:59, :110).

**The same mistake elsewhere.** By reading, a cache that starts after the change takes the CRD's own revision for `defined_at` (kinds/mod.rs:283, :309), so it serves such a resume however busy etcd is.

**Fix.** None has been tried.

**Test.** `bugs/scripts/write_after_crd_change_spares_informer.py`, which is expected to fail.

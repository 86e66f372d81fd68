# Way back freezes kube apiserver

Status: open.

**Found by** a model tester of the manual's procedures.

**How it showed.** After the way back from an import, `accept-restore` included, consistent lists lack a confirmed create. They bear the store's revision, and were the same after 420 s. The cache in front gives the same list. After the way back from an export kube-apiserver recovers, but a client of it that listed meanwhile resumes, and gets neither events nor an error. It takes operator's step (the documented way back from a move, after kube-apiserver has read from the copy).

**Cause,** with the lines of e512f444. docs/migration.md:12. The copy counts far above its source, so the way back lowers the revision. kube-apiserver's watch then waits at etcd for a future revision, and its watch cache passes for fresh. By reading, the cache sees a list from above etcd's revision, takes the kind for one in another etcd, and forwards its reads (crates/gateway/src/kinds/location.rs:94).

**The same mistake elsewhere.** The way back from `import --from` (docs/migration.md:54) lowers the revision too. Not run.

**Fix.** None has been tried.

**Test.** `bugs/scripts/way_back_freezes_kube_apiserver.py`, which is expected to fail.

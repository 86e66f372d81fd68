# The way back from a move lowered the revision

Status: fixed.

**Found by** a model tester of the manual's procedures.

**How it showed.** After the way back from an import, `accept-restore` included, consistent lists lack a confirmed create. They bear the store's revision, and were the same after 420 s. The cache in front gives the same list. After the way back from an export kube-apiserver recovers, but a client of it that listed meanwhile resumes, and gets neither events nor an error. It takes operator's step (the documented way back from a move, after kube-apiserver has read from the copy).

**Cause,** with the lines of e512f444. docs/migration.md:12. The copy counts far above its source, so the way back lowers the revision. kube-apiserver's watch then waits at etcd for a future revision, and its watch cache passes for fresh. By reading, the cache sees a list from above etcd's revision, takes the kind for one in another etcd, and forwards its reads (crates/gateway/src/kinds/location.rs:94).

**The same mistake elsewhere.** The way back from `import --from` (docs/migration.md:54) lowers the revision too. Not run.

**Fix.** The fault was in the procedure. Once a client has reached the copy, the way back is a restore of the source from its own backup, which counts from the clock. For that to be above the copy, `export` now suggests a bump that stays behind the clock. It used to add a billion, which put a young store's copy up to 17 minutes ahead.

**Test.** `an_export_keeps_its_etcd_behind_the_clock`, and the script, which `.ci/run` runs. Its steps follow the manual, and its verdicts are as they were.

**Cost.** The way back takes a backup and a restore, and clients relist.

**What failed.** Nothing.

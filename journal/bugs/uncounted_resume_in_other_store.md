# A passed-on watch of a kind in another store resumed past the rest of a revision

Status: fixed.

**Found by** a model that read the manual's caveats.

**How it showed.** `--etcd-servers-overrides` moved config maps, and `etcdctl del --prefix` deleted three. A client that had the first deletion resumed, was served, and kept the other two. kube-apiserver alone does the same.

It takes a direct write to several keys. kube-apiserver and the servers built on its library write one key at a time, and kube-apiserver gives leases only to events.
An aggregated server may give them to any kind, or write in transactions.

**Cause.** Resumes of aggregated kinds, of kinds in another etcd and of kinds that discovery had not named were not [counted](../counting-a-resume.md).
And for a kind that nobody had read yet, the cache looked the revision up in its own store, where that number meant another write.

**Fix.** Every passed-on resume is counted, unless the cache knows both that the kind lies in its store and that the revision changed at most one key there.

**Test.** `every_resume_is_counted_unless_its_kind_is_known_to_lie_in_the_caches_store` in `crates/gateway` and `bugs/scripts/uncounted_resume_in_other_store.py` failed without the fix.

**Cost.** The cache cannot make a revision in another store. So if that store's newest revision has several events, watches from new lists get 410 until the next write. Informers list again meanwhile.

# Upgrading a cache from 0.6.0 expires resumes of quiet resources if namespaces have changed often

Status: fixed.

**Found by** a model tester of the floors in front of kube-apiserver.

**How it showed.** A client listed config maps at a cache of 0.6.0, and a namespace then changed 110 times in 80 s. The cache was upgraded by itself, as the changelog advises, with no restart of kube-apiserver. The resume got 410 in 2 runs of 2. kube-apiserver, 0.6.0 and an upgrade to the build before 4681c7e4 all serve it. The manual promises resumes across a restart of the caches. It takes a revision that is over 75 s old, as a client without bookmarks has, and happens once for a cluster.

**Cause.** `oldest_resumed`, crates/gateway/src/kinds/first_floor.rs:60, takes the oldest revision in the watch cache of namespaces for the start of kube-apiserver. After 100 changes of namespaces it can be much later, and it becomes the floor of every resource.

**Fix.** That revision now only bounds what memory serves. An older resume is forwarded if the resource's own watch cache reaches back to it, which proves that the resource has not moved since. Otherwise it gets 410, as before.

**Test.** `a_resume_from_below_the_first_floor_is_left_to_a_watch_cache_that_reaches_back_to_it` and `a_watch_cache_vouches_for_all_revisions_and_an_uncompacted_etcd_for_none` in `crates/gateway`, and `bugs/scripts/first_floor_expires_quiet_resume.py`.

**Cost.** Each cache asks once for each resource, at the first such resume, which waits for up to 4 s. The watch stays at kube-apiserver until it ends.

**What failed.** Going only by the revision that kube-apiserver's refusal names. One that started on an empty etcd refuses nothing, and the script still failed. So a bookmark counts too, which only a watch cache sends.

**Not built.** Forwarding every such resume. For a resource with no watch cache, kube-apiserver would resume [across the end of an override](upgraded_cache_resumes_across_end_of_override.md).

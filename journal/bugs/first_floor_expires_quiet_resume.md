# Upgrading a cache from 0.6.0 expires resumes of quiet resources if namespaces have changed often

Status: open.

**Found by** a model tester of the floors in front of kube-apiserver.

**How it showed.** A client listed config maps at a cache of 0.6.0, and a namespace then changed 110 times in 80 s. The cache was upgraded by itself, as the changelog advises, with no restart of kube-apiserver. The resume got 410 in 2 runs of 2. kube-apiserver, 0.6.0 and an upgrade to the build before 4681c7e4 all serve it. The manual promises resumes across a restart of the caches. It takes a revision that is over 75 s old, as a client without bookmarks has, and happens once for a cluster.

**Cause.** `oldest_resumed`, crates/gateway/src/kinds/first_floor.rs:60, takes the oldest revision in the watch cache of namespaces for the start of kube-apiserver. After 100 changes of namespaces it can be much later, and it becomes the floor of every resource.

**Test.** `bugs/scripts/first_floor_expires_quiet_resume.py`, which is expected to fail.

# In front of kube-apiserver, a watch resumes across a change of `--etcd-prefix`

Status: open.

Restart the clients when you change kube-apiserver's `--etcd-prefix`.

**Found by** the model that fixed [the same for a cache on its own](resume_across_new_prefix.md).

**How it showed.** kube-apiserver and the cache restarted with the prefix of another cluster in the same etcd. An informer resumed with no 410, and kept the old cluster's objects. kube-apiserver gave the same resume no 410 either.

**Cause.** Such a cache keeps only `tidemark_defaults_registry`, which is named after its prefix. So another prefix looks like another cluster's caches.

**Tried and failed.** I set two ways aside without building them. Naming that key after `--tenant` moves it for every cluster with another prefix. Caches of 0.4.0 and etcd's rights would keep the old name, so a new release of kube-apiserver could go unnoticed, which is the likelier event. Taking another prefix's later write for a change would expire the watches of clusters that share an etcd whenever one of their caches starts.

# In front of kube-apiserver, a watch resumes across a change of `--etcd-prefix`

Status: open.

Restart the clients when you change kube-apiserver's `--etcd-prefix`.

**Found by** the model that fixed [the same for a cache on its own](resume_across_new_prefix.md).

**How it showed.** kube-apiserver and the cache restarted with the prefix of another cluster in the same etcd. An informer resumed with no 410, and kept the old cluster's objects. kube-apiserver gave the same resume no 410 either.

**Cause.** Such a cache keeps only `tidemark_defaults_registry`, which is named after its prefix. So another prefix looks like another cluster's caches.

**Fixed in part.** If another prefix had its key first, the creation of a prefix's key now counts as a change, and a resume from before it gets 410. That covers the change to any prefix that has never had a cache, unless the old caches go on serving. The test is `TestGatewayResumesNothingFromBeforeItsPrefixHadCachesIfAnotherHad`, which failed without this, and the script's case `FIRST=1`. It costs a second cluster in one etcd one list, when it first gets caches. A cache that may read only its own key, or cannot create it, sees no change.

**Tried and failed.** That fix, built and run, does not help if the new prefix has had caches before, which the script now shows. No cache can tell these two runs apart:

| | Lawful: two clusters share an etcd and an authority | Faulty: one cluster changes its prefix |
| --- | --- | --- |
| 1 | Both prefixes have had caches | The same |
| 2 | A client lists at revision R, under `/moved` | It lists at R, under `/registry` |
| 3 | The servers of `/registry` stop, and those of `/moved` restart | The same |
| 4 | The client resumes from R under `/moved` | The same |

A list writes nothing, and all prefixes share etcd's revisions, so the cache gets the same request on the same store. To refuse the faulty resume it would have to refuse the lawful one. Only the operator could say which prefixes belong together. Naming the key after `--tenant` would do that, but moves it for every cluster with another prefix. Caches of 0.4.0 and etcd's rights would keep the old name, so a new release of kube-apiserver could go unnoticed, which is the likelier event. I did not build that.

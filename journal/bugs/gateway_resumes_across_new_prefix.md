# In front of kube-apiserver, a watch resumes across a change of `--etcd-prefix`

Status: fixed.

**Found by** the model that fixed [the same for a cache on its own](resume_across_new_prefix.md).

**How it showed.** kube-apiserver and the cache restarted with the prefix of another cluster in the same etcd. An informer resumed with no 410, and kept the old cluster's objects. kube-apiserver gave the same resume no 410 either.

**Cause.** Such a cache keeps only `tidemark_defaults_registry`, which is named after its prefix. So another prefix looks like another cluster's caches.

**Fix.** The operator says which it is. [A second prefix is refused](../definitions-in-the-feed.md) until it is declared a tenant or a move, and no watch resumes from before a move. A client that is pointed at another declared tenant can still resume there, as the table below shows.

**Test.** `TestGatewayRefusesASecondPrefixUntilItsClientsAreMoved` in `compat/suite`. The script now runs the command that a refusal names, and still fails on 0.5.0.

**Tried and failed.** In 0.5.0 the creation of a prefix's key counted as a change, if another prefix had one before. That does not help if the new prefix has had caches too. No cache can tell these two runs apart:

| | Lawful: two clusters share an etcd and an authority | Faulty: one cluster changes its prefix |
| --- | --- | --- |
| 1 | Both prefixes have had caches | The same |
| 2 | A client lists at revision R, under `/moved` | It lists at R, under `/registry` |
| 3 | The servers of `/registry` stop, and those of `/moved` restart | The same |
| 4 | The client resumes from R under `/moved` | The same |

A list writes nothing, and all prefixes share etcd's revisions, so the cache gets the same request on the same store. To refuse the faulty resume it would have to refuse the lawful one. Only the operator could say which prefixes belong together.

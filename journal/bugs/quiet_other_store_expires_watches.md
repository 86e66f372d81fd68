# In a quiet store that is not the cache's, watches from new lists get 410 after a write of several keys

Status: open.

Write any object of that store. No answer is wrong.

**Found by** the author of [the count for other stores](uncounted_resume_in_other_store.md), whose cost it is.

**How it showed.** `--etcd-servers-overrides` moved config maps, and one `etcdctl del --prefix` deleted three. Three of three watches from new lists then got 410. Informers list again until that store's next write.

**Cause.** A client that has listed at that revision sends the same request as one whose watch broke after the first deletion. The second must get 410, or it keeps two objects that are gone.
In its own store the cache then makes a new revision, and for events it writes an event. In any other store it has nothing that it may write.

**Test.** `bugs/scripts/quiet_other_store_expires_watches.py`, which is expected to fail.

**Why a cache cannot close it with its present rights.** While the store stands at R, every consistent list bears R, and so does each of the three deletions. The two clients send the same request, so both get one answer. Nothing was built, since each answer fails one of them:

| Answer | Outcome |
| --- | --- |
| The events after R | The client whose watch broke keeps two objects that are gone |
| The events of R too | The client that listed gets deletions of objects that it never had, and the other gets one twice |
| Nothing until the store moves on, and then 410 | The first outcome, for as long as the store is quiet |
| 410 or 429 | No answer is wrong, and nobody watches |

So the requests have to differ. [Marking a revision](../counting-a-resume.md) breaks its form, and misses clients that come from kube-apiserver itself. Remembering who has listed fails for two informers on one connection. That leaves a new revision, which takes a write to that store. The cache reaches it only through kube-apiserver, and would need the right to write whichever resource lies there, such as secrets. That right is worse than the relists.

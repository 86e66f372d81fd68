# A client resumes across an etcd override that no cache has seen

Status: open.

**Found by** the model that built [floors](../floors.md), which left it. A model tester wrote the script.

**How it shows.** While no cache runs, kube-apiserver keeps a resource in another etcd, and an informer lists it there. The override is removed. Once the first etcd has passed the informer's revision, that resumes at a cache, and keeps the other etcd's objects.
Restart a resource's clients when you remove its override, as without caches.

**Why no fix is possible.** Take two runs. In the first, the informer has its revision R from the other etcd. In the second there never was an override: kube-apiserver restarted all the same, and a lawful client got R from it after that.
An override leaves nothing in the first etcd, and a restarted kube-apiserver knows nothing of its former flags. So the cache has the same store, the same answers and the same request in both runs, since a request holds only the number.
To refuse R in the first run, it must refuse every revision that it has not issued itself. That would make each client relist whenever it comes from another cache, from kube-apiserver or from before a restart, which is what caches are there to prevent.
Nor would it do: the cache may have issued the same R to another client.

**What was done.** Caches now also [look at the kube-apiservers that they do not follow](override_at_unfollowed_apiserver_is_missed.md), so fewer overrides go unseen.

**Test.** `bugs/scripts/resume_across_unseen_override.py`, which is expected to fail.

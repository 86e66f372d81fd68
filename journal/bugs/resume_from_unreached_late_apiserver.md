# An informer keeps the old form if it listed at a late kube-apiserver that no cache has asked

Status: open.

It is a fault of kube-apiserver, which shows one revision in two forms. A cache passes it on. Restart the informer.

**Found by** the author of [the fix for a late kube-apiserver](resume_after_late_definition.md), which leaves it.

**How it showed.** A CRD gained a default. An informer listed directly at a kube-apiserver that had not heard of that, and that the cache did not reach. It then resumed at the cache with no 410.
By reading, the same holds if a kube-apiserver has heard of the change but takes over 1 s to apply it, unless a cache follows the kind there until it has.

**Cause.** The [floor](../floors.md) rises only for a lateness that some cache has seen. An informer that moves between two kube-apiservers has the same fault.

**Test.** `bugs/scripts/resume_from_unreached_late_apiserver.py`, which is expected to fail. With `NO_CACHE=1` it starts no cache, and the informer resumes at the prompt kube-apiserver, with the same result.

**Why a cache cannot close it.** In one run, the late kube-apiserver listed the object without its default at revision 221. The prompt one and the cache listed it with the default, also at 221. A resume from any of these is the same request. Applying a CRD writes nothing to etcd, so a run in which that kube-apiserver was prompt looks the same in all that a cache can read. Nothing bounds how late it is, so no floor is high enough. A cache that is always right must refuse every resume of a kind whose CRD has ever changed, for as long as such a kube-apiserver may exist.

| Option, none built | Why it fails |
| --- | --- |
| Find unreached kube-apiservers by their leases in `kube-system` | A lease shows that one runs, and not what it has applied. Informers of the kind would have no watch until it restarts |
| Resume only from revisions that a cache has given out | The cache gave out 221 too |
| Send the older objects again at each resume | Every informer would get versions twice, and out of order |
| Wait longer before the floor rises | It only moves the guess |

Naming every kube-apiserver in `--apiservers` leaves only the case of one that is slow to apply what it has heard.

# Showing a kind equal to kube-apiserver's

This design is in 3a519f1. [Shown versions](shown-versions.md) replaced it.

**Problem.** kube-apiserver changes objects as it reads them, and may keep a kind in another etcd. A cache that fills from etcd
must know for which kinds the stored bytes are the answer. A full comparison says so, but a restart cannot wait for one.

| Option | For | Against |
| --- | --- | --- |
| A fixed list of safe kinds | Free | Wrong after an upgrade adds a default to objects that are already stored |
| Compare a sample at each start, the rest afterwards | No state | Serves a kind that is known to differ for the first seconds of every restart, just when the fleet lists |
| Compare one object of each distinct set of fields | Nearly a proof, no state | Walks every object at every start |
| **Compare everything once, and record that in a config map** | A proof, shared by all caches | One more right, and one more object in the cluster |

Only the last was built. The record names the releases that were running and the CRD's uid and generation. A restart still compares
20 objects of each kind, since the record cannot know of a changed `--upstream` or `--prefix`. The cache is asked through its own HTTP
path, so the comparison covers rendering too. On its first run it found that our JSON list items carried a `kind` that
kube-apiserver's lack.

**An empty kind proves nothing.** Two checks close that gap. The revision of kube-apiserver's consistent list must lie between two
probes of our store, which fails for another etcd. And the store must hold the default namespace, which fails for a wrong prefix.

**Nor do old objects prove anything about new ones.** A new claim is stored without its phase, a new job without its labels, and a new
custom object without its default status. Each looks equal once a controller has written it. Claims and such custom kinds are ruled
out by name and by schema, and the cache applies the jobs' default itself. For cases that we have not thought of, one newly written object
of each kind is compared every two seconds. That finds them late, and the manual says so.

**What failed.**

- The sample first began after the fill. With 5,000 nodes waiting, their kinds were decided 310 to 410 ms after it. Fetching
  kube-apiserver's side during the fill cut that to 20 to 130 ms for six of the seven kinds, and 300 ms for the last (one run each, on a busy machine).
- Both sides were first read page by page together. Our continue token lasts as long as the window, 60 s, so a large kind on a slow
  kube-apiserver could never have finished. Now our side is reduced to digests first.
- A 500 from kube-apiserver first counted as a finding. An etcd election during a restart would then have handed it the fleet.

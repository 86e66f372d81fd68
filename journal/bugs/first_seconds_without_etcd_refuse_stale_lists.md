# In the first seconds without etcd, lists at `resourceVersion=0` were refused

Status: fixed.

**Found by** `TestGatewayRefusesAReadAsSoonAsKubeAPIServerDoes`. No release had it.

**How it showed.** etcd was paused. Such a list through a cache got 429 after 3 s, although kube-apiserver answers it.

**Cause.** Since [every read waits for a probe](cut_off_cache_lists_lost_history.md), memory refuses it. The gateway passed reads on only once kube-apiserver had reported the loss of etcd, which takes longer.

**Fix.** A get or a first page that takes a cached state is passed on if memory refuses it and the cache has lost touch with etcd. Only the usual few go at once.

**Test.** That test, unchanged.

**Cost.** The first such reads still wait 3 s.

**Tried and failed.** Nothing.

# Seventeen statements of the manual contradicted others

Status: fixed.

**Found by** a model that listed the manual's promises.

**Cause and fix.** Two were bugs of the system: [the bookmark at a hand-off](hand_off_bookmark_inside_revision.md) and [an edge that missed a rollback](edge_misses_rollback.md). In the rest, one page left out a condition that another gave. Each was compared with the code, by reading, and the page now has the condition:

| Subject | What holds |
| --- | --- |
| A bookmark at a stop | Only for watchers that take them, and not inside a revision of several events |
| Stalled readers | The limit depends on whether the program or its kernel has stopped reading, and on the kind of answer |
| Clients without a certificate | Together they take at most three quarters of the connections |
| `/healthz` | A cache's etcd port has none |
| An edge's member dies | Its watchers go on, unless the next member refuses their slice |
| An edge lacks old events | A resume gets 410, and a read of a past state is passed on |
| Quiet keys | Only an open watch is never cancelled as compacted |
| Compacted history | A member refuses it, but a cache may still have it |
| A second member restarts | It rejoins by itself only if the third has kept running |
| The order of an upgrade | Members, full caches, edges |
| The cache's user in etcd | It also writes the caches' own keys |
| Requests over a limit | A write whose answer is too large is applied |
| The gateway's limits | It refuses some URLs that kube-apiserver takes |
| No kube-apiserver answers | Gets and lists are served, and clients are sent away |
| Reloading | The kubeconfig's credentials are reloaded too |

**Test.** None: these are changes of wording.

**Cost.** None.

# A pause of etcd made the second port cut its clients at a healthy kube-apiserver

Status: fixed. No release had it.

**Found by** a model tester of [the earlier fix](second_port_keeps_frozen_apiserver.md), which brought it.

**How it showed.** A watcher and a writer had fallen back to kube-apiserver at port 6444. etcd was paused for 6 s, and kube-apiserver answered `/version` all along. After about 4 s HAProxy closed both connections, and the write failed. With the file of 0.8.0, the write got 201 and the watch went on.

**Cause.** `deploy/kubernetes/haproxy-control-plane.cfg` gave the kube-apiservers `on-marked-down shutdown-sessions`. Their `/readyz` waits 2 s for etcd, and `timeout check` is 1 s. So a slow etcd counts as a frozen kube-apiserver, and no server is left for the clients that were cut.

**Fix.** Only the caches have that option again, and `watch_apiserver` in `haproxy.lua` runs before a reload too. It waits 4 s, and spares the last writes of a kube-apiserver that is stopping.

**Test.** `bugs/scripts/second_port_cuts_at_etcd_stall.py`.

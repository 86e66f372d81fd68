# The second port kept a leader at a frozen kube-apiserver

Status: fixed.

**Found by** a model tester.

**How it showed.** A scheduler dialled while no cache was ready, and got a kube-apiserver. When that froze later, the scheduler lost its lease and exited, although the port served new connections.

**Cause.** Only the caches had `on-marked-down shutdown-sessions`. After a reload, the old process checked no kube-apiserver at all.

**Fix.** `haproxy.lua` asks each kube-apiserver that still has clients once a second, and closes them after 4 s of silence. Giving them that option too was tried first, and [cut them at every stall of etcd](second_port_cuts_at_etcd_stall.md). `on-marked-up shutdown-backup-sessions` would bring leaders back to the caches, but would cut their writes for no fault.

**Cost.** The kube-apiservers' section of a cut-over still cuts nobody, as a plain balancer does not.

**Test.** `bugs/scripts/second_port_keeps_frozen_apiserver.py`, and `bugs/scripts/second_port_keeps_frozen_apiserver_after_reload.py`.

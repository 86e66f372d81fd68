# The controller manager and the scheduler died in an outage of the caches

Status: fixed.

**Found by** a model tester who followed the manual on a kubeadm cluster.

**How it showed.** While the caches were away, both lost their leases and exited, with three healthy kube-apiservers beside them.

**Cause.** The manual pointed them at their node's cache, with no other way to kube-apiserver.

**Fix.** `deploy/kubernetes/haproxy-control-plane.cfg` gives them and administrators a port with the kube-apiservers as backups. It cuts the connections to a cache that is down, because Go notices a frozen one only after 45 s.

**Test.** `TestTheSchedulerKeepsItsLeaseWhileTheCachesAreAway` in `compat/suite`, with a real scheduler, and a cache that is killed or paused.

**Cost.** A write that is under way at a cache that fails three checks in a row gets an unknown outcome. A client that has gone round stays at kube-apiserver until its connection ends.

**Tried and failed.** Nothing. Backups on the fleet's own port would send every node to kube-apiserver.

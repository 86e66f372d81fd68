# The set-up for kubeadm did not say which etcd it needs

Status: fixed.

**Found by** a model tester of the cache in front of Kubernetes.

**How it showed.** kubeadm 1.34.3 installs etcd 3.6.5, which a cache refuses. The set-up said that nothing about etcd changes.

**Cause.** The page left out the condition. The refusal is right, since that release cannot prove freshness.

**Fix.** The set-up names the releases, and says to upgrade etcd first.

**Test.** None, as only the manual changed. The tester's script needs a build of etcd 3.6.5, and was not run again.

**Cost.** Nothing.

**Tried and failed.** Nothing.

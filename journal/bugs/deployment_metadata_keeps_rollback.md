# A deployment's metadata had an annotation that kube-apiserver leaves out

Status: fixed.

**Found by** a model tester of the gateway, who saw it once and wrote no script.

**How it showed.** A deployment had the annotation `deprecated.deployment.rollback.to`. Asked for the metadata alone, the cache gave it, and kube-apiserver did not.

**Cause.** kube-apiserver holds that annotation as a field, as it does [one of a daemon set](small_differences.md).

**Fix.** In front of kube-apiserver, reads of deployments as metadata are passed on too.

**Test.** `TestGatewayGivesKubeAPIServersMetadataOfADaemonSetAndADeployment` in `compat/suite` failed without the fix.

**Cost.** kube-apiserver serves those reads, such as the garbage collector's one watch.

**Tried and failed.** Nothing.

# Resume across end of aggregation

Status: fixed.

**Found by** a model tester of caches in front of kube-apiserver.

**How it showed.** An informer that listed the aggregated server's objects resumes from memory on the CRD's history. It gets neither 410 nor a DELETED event, and keeps objects that no longer exist for good. kube-apiserver gives the same resume 410. It takes an operator's step, no fault: an API is migrated from an aggregated server (whose revisions come from the cluster's etcd) to a CRD, by creating the CRD and deleting the APIService.

**Cause.** A kind's past was dated only by its CRD, and not by who served its group.

**Fix.** No watch of a custom kind resumes from before the last write of its APIService, which a cache that starts later sees too. A running cache also treats any kind that comes back from an aggregated server as redefined.

**Test.** `TestGatewayResumesNoCustomKindFromBeforeItsAPIServiceBecameLocal` in `compat/`, and `bugs/scripts/resume_across_end_of_aggregation.py`.

**Cost.** Any other write of a local APIService can cost its group's informers one relist, at a cache that begins to follow the kind afterwards.

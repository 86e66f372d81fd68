# Resume across end of aggregation

Status: open.

**Found by** a model tester of caches in front of kube-apiserver.

**How it showed.** An informer that listed the aggregated server's objects resumes from memory on the CRD's history. It gets neither 410 nor a DELETED event, and keeps objects that no longer exist for good. kube-apiserver gives the same resume 410. It takes an operator's step, no fault: an API is migrated from an aggregated server (whose revisions come from the cluster's etcd) to a CRD, by creating the CRD and deleting the APIService.

**Cause,** with the lines of e512f444. crates/gateway/src/kinds/mod.rs:276-286. When a plan changes, `is_redefined` and `defined_at` look only at the CRD's stamp. A plan whose obstacle goes from `Aggregated` to none has the same stamp, so every revision since the CRD's creation counts as this kind's.

**The same mistake elsewhere.** By reading, a kind that goes from `Elsewhere` to `Shown` (supplier.rs:185, once --etcd-servers-overrides is removed) also keeps its `defined_at`; there the other etcd's revision must fall into a range that this etcd has not compacted. A cache that starts after the switch has no sign of it at all.

**Fix.** None has been tried.

**Test.** `bugs/scripts/resume_across_end_of_aggregation.py`, which is expected to fail.

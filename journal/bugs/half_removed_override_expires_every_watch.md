# While only some kube-apiservers have dropped an etcd override, informers of that resource keep relisting

Status: fixed.

**Found by** a model tester of the floors in front of kube-apiserver.

**How it showed.** Two nodes each had a kube-apiserver and a cache, and only the first kept pod templates in another etcd. In 20 s an informer got 410 18 and 24 times at the first cache, from revisions that it had just listed, and 4 times at the second (2 runs of 2). The manual promises 410 only for a watch from before the return. Neither kube-apiserver gave one, and the build before 4681c7e4 passes. It ends when the last kube-apiserver has restarted.

**Cause.** The caches overwrite one note in turn, and each write raises the floor: `note_elsewhere` and `record_floor`, crates/gateway/src/kinds/supplier.rs:315 and 333. crates/gateway/src/gateway/old_forms.rs:56 then compares the revisions of the other etcd with that floor, although this cache still forwards to the other etcd.

**Fix.** One cache's finding no longer stands for another's kube-apiserver. The [floor](../floors.md) applies exactly where the cache has itself found the resource in its store. When another cache finds it back, this one looks again at once, and a resume from below the floor waits for that. Noting that a resource lies elsewhere neither raises the floor nor lifts it for others, so the caches do not answer each other's writes.

**Test.** `a_return_at_another_kube_apiserver_expires_no_watch_at_one_that_keeps_the_override` in `crates/gateway`, and `bugs/scripts/half_removed_override_expires_every_watch.py`.

**Since 0.8.0** the second cache refuses every resume until [the operator accepts the return](../floors.md#a-resource-that-returns). So the script judges it after that.

**Cost.** One more list of one object at each cache that still forwards the resource. A forwarded watch in the other etcd ends cleanly when the floor rises, and resumes.

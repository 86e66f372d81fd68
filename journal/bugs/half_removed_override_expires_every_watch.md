# While only some kube-apiservers have dropped an etcd override, informers of that resource keep relisting

Status: open.

**Found by** a model tester of the floors in front of kube-apiserver.

**How it showed.** Two nodes each had a kube-apiserver and a cache, and only the first kept pod templates in another etcd. In 20 s an informer got 410 18 and 24 times at the first cache, from revisions that it had just listed, and 4 times at the second (2 runs of 2). The manual promises 410 only for a watch from before the return. Neither kube-apiserver gave one, and the build before 4681c7e4 passes. It ends when the last kube-apiserver has restarted.

**Cause.** The caches overwrite one note in turn, and each write raises the floor: `note_elsewhere` and `record_floor`, crates/gateway/src/kinds/supplier.rs:315 and 333. crates/gateway/src/gateway/old_forms.rs:56 then compares the revisions of the other etcd with that floor, although this cache still forwards to the other etcd.

**Test.** `bugs/scripts/half_removed_override_expires_every_watch.py`, which is expected to fail.

# The upgrade from Kubernetes 1.33 to 1.34 makes every kubelet relist

Status: open.

**Found by** a model tester of caches in front of kube-apiserver.

**How it showed.** The manual says that informers resume if no object of their resource differs. The only pod was the same in protobuf and in JSON at both releases, and a kubelet's informer got 410. From 1.34 to 1.37 it resumed. Stateful sets relisted with no object at all, and so did resource slices from 1.34 to 1.37.

**Cause.** `is_json_alike` in `crates/gateway/src/kinds/upgrade.rs` refuses a whole resource by the table of former nulls, and looks at no object. A pod has such a null only in an ephemeral volume.

**Fix.** Not tried yet. Let the note say whether any object has such a member, and refuse only then.

**Test.** `bugs/scripts/upgrade_relists_pods_that_do_not_differ.py`, which is expected to fail.

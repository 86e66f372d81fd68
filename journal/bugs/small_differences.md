# Four small differences from kube-apiserver's answers

Status: open.

In front of kube-apiserver, an empty list of metadata has `[]` where kube-apiserver writes `null`, and on 1.34 a resource slice without devices lacks `"devices":null`.

**Found by** a model tester of the cache in front of Kubernetes.

**How it showed.** A daemon set's metadata had one more annotation. A page that selects on the namespace had `remainingItemCount`. An empty list of metadata had `[]` for `null`. On 1.34 a resource slice lacked `"devices":null`.

**Cause.** kube-apiserver makes that annotation only for the whole object, and the count depends on its release. The other two are how Go writes an empty slice. The cache's schema is that of 1.37.

**Fix.** The first two reads are passed on. The other two differences remain, and the manual lists them.

**Test.** `TestGatewayGivesKubeAPIServersMetadataOfADaemonSet` in `compat/suite` and `kinds::a_page_that_selects_on_the_namespace_gets_kube_apiservers_own_count` in `crates/gateway` failed without the fix. `bugs/scripts/small_differences.py` still shows the rest.

**Cost.** kube-apiserver answers those two reads.

**Tried and failed.** Nothing was built for the rest. One schema cannot match both releases. An object's JSON is made once and kept with the object, which outlives an upgrade of kube-apiserver, so a schema for each release would not be enough either. And `null` could break a program that iterates over the `[]` of 0.4.0.

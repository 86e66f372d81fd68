# Four small differences from kube-apiserver's answers

Status: fixed.

**Found by** a model tester of the cache in front of Kubernetes.

**How it showed.** A daemon set's metadata had one more annotation. A page that selects on the namespace had `remainingItemCount`. An empty list of metadata had `[]` for `null`. On 1.34 a resource slice lacked `"devices":null`.

**Cause.** kube-apiserver makes that annotation only for the whole object, and the count depends on its release. The other two are how Go writes an empty slice. The cache's schema is that of 1.37, and `devices` has been optional since 1.35. Among the stable types of 1.34 to 1.37, only a controller revision's `data` has changed its tag too, and Go always writes that.

**Fix.** The first two reads are passed on. In front of kube-apiserver, an empty list of metadata has `null`. When the cache begins to follow resource slices it asks for kube-apiserver's release, and writes `devices` as that does. The script passes against 1.34 and 1.37.

**Test.** `TestGatewayGivesKubeAPIServersMetadataOfADaemonSetAndADeployment` in `compat/suite` and `kinds::a_page_that_selects_on_the_namespace_gets_kube_apiservers_own_count` in `crates/gateway` failed without the fix. `a_slice_without_devices_is_written_as_the_release_that_showed_it_does` and `only_behind_a_gateway_an_empty_list_of_metadata_has_null_for_its_items` in `crates/kube/tests/protocol/spellings.rs` each fail with their fix taken out.

**Cost.** kube-apiserver answers those two reads. In front of 1.34 the cache holds resource slices twice, because an object keeps its JSON, and the mirror's would outlive an upgrade. While two releases run, the cache follows one of them.

**Tried and failed.** Nothing.

# A kind's new version made the garbage collector delete dependents

Status: fixed.

**Found by** a model tester of the clients.

**How it showed.** A CRD's storage version moved from v1beta1 to v1. The garbage collector asked for an owner at v1beta1, got 404, and deleted a config map whose owner still existed.

**Cause.** A collection has one version, and every other path got `NotFound`. Clients take that for the absence of the object.

**Fix.** A path with a served group and plural, but another version, gets 400 and names the version that is served. The record does not say which versions a CRD has, so for a custom kind that holds for every version. For a built-in kind it holds for those that Kubernetes 1.37 has, and the removed ones still get 404, by which programs detect them.

**What remains.** The collector cannot resolve a reference that names the old version, so it keeps that dependent until the reference is rewritten. After `collections apply --drop` a kind's paths get 404, as they do in Kubernetes once a CRD is deleted.

**Not chosen.** Serving `equivalent-versions` at their own paths would be a new feature, and would not help a CRD whose versions differ.

**Test.** `another_version_of_a_served_kind_is_not_taken_for_a_missing_object` in `crates/kube/tests/protocol/built_in_kinds.rs`, `TestEveryBuiltInKindIsSparedAsByKubeAPIServer`, and `bugs/scripts/new_version_lets_collector_delete.py`.

**Cost.** A client that tries a custom kind's versions in turn, and goes on only after a 404, must use discovery instead.

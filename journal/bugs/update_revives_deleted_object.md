# An update brought a deleted object back

Status: fixed.

**Found by** a model tester of the clients.

**How it showed.** A client read a lease that had been put over etcd v3 with no uid. Another deleted it, and the first sent it back with its `resourceVersion`. It got 201, and the deletion was undone.

**Cause.** A PUT that creates relied on the uid alone, as kube-apiserver does. There every object has one.

**Fix.** A PUT of a missing object gets 409 if it names a version, and 422 if that is no number.

**Test.** `an_update_that_names_a_version_does_not_bring_a_deleted_object_back` in `crates/kube/tests/protocol/built_in_kinds.rs`, `TestEveryBuiltInKindIsSparedAsByKubeAPIServer`, and `bugs/scripts/update_revives_deleted_object.py`.

**Cost.** kube-apiserver creates an object that is sent with a version and no uid. Here the client must leave the version out.

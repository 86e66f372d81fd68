# A negated field selector deleted new objects

Status: fixed.

**Found by** a model tester of the clients.

**How it showed.** After `kubectl run`, `kubectl delete pods --field-selector status.phase!=Running,status.phase!=Pending` deleted the new pod. A deletion of the secrets with `type!=Opaque` took one that `kubectl create secret generic` had just made. kube-apiserver keeps both.

**Cause.** A create removed the status and set no phase, and no write added a default to any other selectable field.

**Fix.** A write stores Kubernetes' value (`crates/kube/src/write/defaults.rs`) in a pod's phase, address, restart policy, scheduler and service account, in the type of a service or a secret, and in a namespace's phase. Label selectors had the same fault, so a namespace gets the label with its name, and a replication controller the labels of its template. As with a schema, only the part of an object that a write changes gets defaults, so a write that changes nothing still makes no revision.

**What remains.** An object that 0.8.0 stored, or that is put over etcd v3, is served and selected as it was written. To select those as Kubernetes does, declare the field's `defaults` with `tidemark collections apply`. That dates the new meaning in the record, which caches of 0.7.0 and 0.8.0 follow too, and gives one 410 to the watches that select by that field. No service gets a `spec.clusterIP`, since nothing allocates addresses.

**Not chosen.** Adding the values to `builtin.toml` would change what a selector means in the middle of an upgrade, with no date. A watch that moved from an old cache to a new one would then miss objects, or keep wrong ones, for good. A cache cannot tell whether an older one still runs, so it cannot write that date by itself either.

**Test.** `a_selector_finds_kubernetes_default_in_a_new_object` and `a_default_is_added_only_to_a_part_that_the_write_changes` in `crates/kube/tests/protocol/built_in_kinds.rs`, the cluster test `a_declared_default_spares_older_objects_and_expires_only_the_watches_that_select_by_it`, and `bugs/scripts/negated_selector_deletes_new_objects.py`. `TestEveryBuiltInKindIsSparedAsByKubeAPIServer` compares every selectable field with kube-apiserver. The account `default` is not compared, since the tests switch off the plugin that gives it.

**Cost.** A new pod has about 120 bytes more.

# A key of the wrong depth was listed, and no get found it

Status: fixed.

**Found by** a model tester who ran a platform with its own kinds.

**How it showed.** An object of a namespaced kind was written without a namespace in its key, and one of a cluster's kind with one. Lists held both, a get found neither, and nothing told the writer. Pods were no different.

**Cause.** Whatever followed the namespace counted as the name, and a key without a slash had an empty namespace.

**Fix.** A key must end in `NAMESPACE/NAME`, or in `NAME` for a kind without namespaces, and neither may be empty, `.` or `..`. The store [refuses](../refusing-damage.md) any other, and in front of etcd its value is damaged.

**Test.** `every_object_is_served_under_a_name_of_its_own_that_a_get_finds` in `crates/kube/tests/protocol/damage.rs`, and the script, on the store and on etcd.

**Cost.** Such a key that is stored already now fails the lists that would hold it.

**Tried and failed.** Nothing.

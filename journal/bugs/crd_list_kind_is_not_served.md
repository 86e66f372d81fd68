# A standalone cache's lists do not have a CRD's unusual `listKind`

Status: open.

**Found by** a model tester of real clients, as part of [an earlier bug](crd_singular_is_ignored.md), whose fix only added a warning for this half.

**How it showed.** A CRD of the kind `WorkerPool` had `listKind: WorkerPools`. `collections apply` warned, and lists had the kind `WorkerPoolList`. By reading, a typed client that knows only the CRD's name cannot decode them.

**Cause.** A collection's record has no place for the name (`Definition` in `crates/kube/src/definition.rs`), so `crates/kube/src/render/json.rs` makes it up from the kind.

**Fix.** None has been built. By reading, 0.6.0 serves no collection whose record has an unknown key, so a new key would take the collection away from its caches during an upgrade. The store would have to refuse the key
until every process is upgraded. Refusing such a CRD would stop a cache that starts with it today.

**Test.** `bugs/scripts/crd_list_kind_is_not_served.py`, which is expected to fail.

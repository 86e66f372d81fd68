# A status that was written alone made a declared object look deleted

Status: fixed.

**Found by** a model tester who ran a platform with its own kinds.

**How it showed.** A placement whose owner is `spec.host` was overwritten with `{"status":{…}}`, or with a host that was a list. Its host's watch got `DELETED`, and its list a 200 without it.

**Cause.** Only pods had guards against these two mistakes, because the store had to recognize damage without knowing any collection.

**Fix.** Both guards follow the path of each collection's owner and its fallbacks, wherever that lies. The store [refuses](../refusing-damage.md) such a value, and in front of etcd it is damaged.

**Test.** `a_declared_kind_leaves_its_owner_only_by_a_whole_object` in `crates/kube/tests/protocol/damage.rs`, and the script, on the store and on etcd.

**Cost.** An object with nothing but metadata and a status leaves its owner only if the owner is written as empty.

**Tried and failed.** I first took any value that lacks the first member of the owner's path for partial. With an owner in `status`, that is every object which waits to be placed.

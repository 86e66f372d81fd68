# Node freezes its object

Status: fixed.

**Found by** a model tester of writes over HTTP.

**How it showed.** A node reports a capacity of `1e200`, and the administrator's cordon, like every patch that leaves the status alone, then gets 422. It takes one node with `owner-writes = "status"`, sending odd input.

**Cause,** with the lines of e512f444. crates/kube/src/protobuf/conform.rs:37 checks a quantity only if it is a string, and crates/kube/src/protobuf/from_json.rs:158 turns a number into one.

**The same mistake elsewhere.** A stored pod with `"priority":"3"` in its spec refuses every patch of its status (seen).

**Fix.** A quantity that is a number is held to the same rule as one that is a string, so the node's write is refused. An object from the etcd port that does not fit its Go type still refuses a patch that leaves it so.

**Test.** `no_write_stores_a_quantity_for_which_the_next_is_refused` in `crates/tidemark/tests/cluster/own_platform/writes/lossless.rs`, and `bugs/scripts/node_freezes_its_object.py`.

**Cost.** kube-apiserver takes an exponent above 127, and Tidemark does not.

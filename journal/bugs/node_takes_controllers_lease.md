# Node takes controllers lease

Status: fixed.

**Found by** a model tester of defaults and documented caveats.

**How it showed.** The node holds `default/scheduler` for ten years, and the controller's create gets 409. Any node can also create its lease in any number of namespaces (50 of 50). It takes `owner-writes = "all"` with no `owner-namespaces`, and a node with a controller's name.

**Cause,** with the lines of e512f444. crates/cache/src/http/write/rights.rs:89 takes no list for all namespaces.

**Fix.** A file with `owner-writes = "all"` for a kind with namespaces must have `owner-namespaces`. In an older record that lacks them, nodes may write in no namespace.

**Cost.** Such a file needs that line, and to be applied, before the upgrade.

**Test.** `a_file_that_lets_nodes_write_everything_must_name_their_namespaces`, and `bugs/scripts/node_takes_controllers_lease.py`.

# Node takes controllers lease

Status: open.

**Found by** a model tester of defaults and documented caveats.

**How it showed.** The node holds `default/scheduler` for ten years, and the controller's create gets 409. Any node can also create its lease in any number of namespaces (50 of 50). It takes `owner-writes = "all"` with no `owner-namespaces`, and a node with a controller's name.

**Cause,** with the lines of e512f444. crates/cache/src/http/write/rights.rs:89 takes no list for all namespaces.

**Fix.** None has been tried.

**Test.** `bugs/scripts/node_takes_controllers_lease.py`, which is expected to fail.

# Empty containers take gigabytes

Status: open.

**Found by** a model tester of limits and rights.

**How it showed.** An update of 3 MB in protobuf, with 1.5 million empty container statuses, grows the cache by 1.4 GB before it gets 413. By hand, a body of another kind, which gets 400, took 2.0 GB, and the same list in JSON 1.0 GB. The queue counts each as 24 MiB, so by reading ten can run at once. It takes other (one node with `owner-writes = "status"` sends odd input).

**Cause,** with the lines of e512f444. crates/cache/src/http/write/mod.rs:53 counts 8 times the body, and crates/kube/src/write/body.rs:170 builds the whole tree, of whatever kind the body names. `small_patches_hold_up_gets` notes the same for JSON. It is not the cause of `one_write_takes_gigabytes`.

**Fix.** None has been tried.

**Test.** `bugs/scripts/empty_containers_take_gigabytes.py`, which is expected to fail.

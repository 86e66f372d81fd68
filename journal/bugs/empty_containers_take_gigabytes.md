# Empty containers take gigabytes

Status: fixed.

**Found by** a model tester of limits and rights.

**How it showed.** An update of 3 MB in protobuf, with 1.5 million empty container statuses, grows the cache by 1.4 GB before it gets 413. By hand, a body of another kind, which gets 400, took 2.0 GB, and the same list in JSON 1.0 GB. The queue counts each as 24 MiB, so by reading ten can run at once. It takes other (one node with `owner-writes = "status"` sends odd input).

**Cause,** with the lines of e512f444. crates/cache/src/http/write/mod.rs:53 counts 8 times the body, and crates/kube/src/write/body.rs:170 builds the whole tree, of whatever kind the body names. `small_patches_hold_up_gets` notes the same for JSON. It is not the cause of `one_write_takes_gigabytes`.

**Fix.** JSON is weighed before it is parsed, also that which comes from protobuf or from Go's spelling, and is paid for from the budget of [defaults multiply one write](defaults_multiply_one_write.md). The questions of `kubectl auth` get a budget of 64 KiB.

**Test.** `a_body_is_weighed_before_it_is_parsed_and_a_large_object_stays_writable` in `crates/tidemark/tests/cluster/own_platform/writes/budget.rs`, and `bugs/scripts/empty_containers_take_gigabytes.py`.

**Cost.** One more scan of each body.

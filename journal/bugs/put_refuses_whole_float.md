# `tidemark put` refuses 3.0 for an integer, which a write over HTTP stores as 3

Status: fixed.

**Found by** a model tester of writes over HTTP.

**How it showed.** A task with `"replicas": 3.0` was created over HTTP, and `put` refused the same spec (2 runs of 2). It also refused a pod's `priority: 3.0`. The manual says that `put` follows the rules of a write over HTTP. The `put` of 0.6.0 stores 3.

**Cause.** crates/kube/src/write/whole.rs:28 parses the value with `Stored::load`, which does not call `make_whole_numbers_integers`.

**Fix.** `put` turns whole floats into integers, with the function that a body over HTTP goes through.

**Test.** `a_put_stores_a_whole_float_as_an_integer` in `crates/kube/tests/protocol/unnamed_values.rs`, and `bugs/scripts/put_refuses_whole_float.py`.

**Cost.** None.
